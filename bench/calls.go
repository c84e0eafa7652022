// Receives from an empty socket a given number of times, as calls.c does.
//
//	calls recv COUNT
package main

import (
	"os"
	"strconv"
	"syscall"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	count := must(strconv.Atoi(os.Args[2]))
	listener := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0))
	stream := must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0))
	must(0, syscall.Bind(listener, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	must(0, syscall.Listen(listener, 1))
	must(0, syscall.Connect(stream, must(syscall.Getsockname(listener))))
	buffer := make([]byte, 512)
	for i := 0; i < count; i++ {
		if _, _, err := syscall.Recvfrom(stream, buffer, syscall.MSG_DONTWAIT); err != syscall.EAGAIN {
			panic(err)
		}
	}
}
