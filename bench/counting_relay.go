// counting_relay.c in Go, with its ways `epoll` and `clock`.
package main

import (
	"encoding/binary"
	"os"
	"syscall"
	"time"
)

func main() {
	udp, _ := syscall.Socket(syscall.AF_INET, syscall.SOCK_DGRAM|syscall.SOCK_NONBLOCK, 0)
	syscall.Bind(udp, &syscall.SockaddrInet4{Port: 7})
	poller, _ := syscall.EpollCreate1(0)
	syscall.EpollCtl(poller, syscall.EPOLL_CTL_ADD, udp, &syscall.EpollEvent{Events: syscall.EPOLLIN})
	events, message := make([]syscall.EpollEvent, 1), make([]byte, 8)
	readsClock, last := os.Args[1] == "clock", time.Now()
	for rounds := uint64(0); ; rounds++ {
		if readsClock {
			if time.Since(last) < time.Millisecond {
				continue
			}
			last = time.Now()
		} else if ready, _ := syscall.EpollWait(poller, events, 0); ready <= 0 {
			continue
		}
		if _, peer, err := syscall.Recvfrom(udp, message, 0); err == nil {
			binary.LittleEndian.PutUint64(message, rounds)
			syscall.Sendto(udp, message, 0, peer)
		}
	}
}
