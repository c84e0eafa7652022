"""By which interface a datagram comes that a host, 12.0.0.1, sends to itself, and from where."""
from itertools import product
from socket import *

IP_PKTINFO = 8


def heard(server):
    try:
        _, control, _, source = server.recvmsg(9, 99, MSG_DONTWAIT)
        return "by", control[0][2][0], "from", source[0]
    except BlockingIOError:
        return ("nothing",)


def pair(source, device):
    server, client = socket(type=SOCK_DGRAM), socket(type=SOCK_DGRAM)
    server.setsockopt(SOL_IP, IP_PKTINFO, 1)
    server.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, device)
    server.bind(("", 0))
    client.bind((source, 0))
    return server, client, server.getsockname()[1]


addresses = "0.0.0.0", "127.0.0.1", "12.0.0.1"
for source, to, device, connects in product(addresses, addresses, [b"", b"lo", b"eth0"], [0, 1]):
    server, client, port = pair(source, device)
    if connects:
        client.connect((to, port))
        client.send(b"x")
    else:
        client.sendto(b"x", (to, port))
    print(source, to, device, connects, *heard(server))

server, client, port = pair("127.0.0.2", b"")
client.setsockopt(SOL_IP, IP_MULTICAST_IF, inet_aton("127.0.0.1"))
client.sendto(b"x", ("224.0.0.1", port))
print("a multicast", *heard(server))
