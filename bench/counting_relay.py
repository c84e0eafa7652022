"""counting_relay.c in Python, with its ways `epoll` and `clock`."""

import select
import socket
import sys
import time


def main(reads_clock: bool) -> None:
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    udp.bind(("", 7))
    poller = select.epoll()
    poller.register(udp, select.EPOLLIN)
    rounds, due = 0, 0.0
    while True:
        rounds += 1
        if reads_clock:
            if (now := time.monotonic()) < due:
                continue
            due = now + 0.001
        if poller.poll(0, 1):
            _, peer = udp.recvfrom(8)
            udp.sendto(rounds.to_bytes(8, "little"), peer)


main(sys.argv[1] == "clock")
