"""What a datagram socket is told of, and does with, the second address of a host: 12.0.0.9."""
from socket import *

IP_PKTINFO = 8
server, client = socket(type=SOCK_DGRAM), socket(type=SOCK_DGRAM)
server.setsockopt(SOL_IP, IP_PKTINFO, 1)
server.bind(("", 5300))
for address in "12.0.0.1", "12.0.0.9":
    client.sendto(b"x", (address, 5300))
    print("local address", inet_ntoa(server.recvmsg(9, 99)[1][0][2][4:8]))

client.setsockopt(SOL_IP, IP_MULTICAST_IF, inet_aton("12.0.0.9"))
client.sendto(b"x", ("224.0.0.1", 5300))
print("a multicast from", server.recvfrom(9)[1][0])
