import select
import socket
import sys

receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind(("127.0.0.1", 0))
sender = socket.socket(type=socket.SOCK_DGRAM)
poller = select.epoll()
poller.register(sender, select.EPOLLOUT | (select.EPOLLET if sys.argv[1] == "trigger" else 0))
sent = 0
while sent < 10 and poller.poll(1):
    sender.sendto(b"x", receiver.getsockname())
    sent += 1
print(f"{sent} of 10 datagrams sent")
