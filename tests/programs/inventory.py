"""What a host says of its sockets, addresses and routes when it is asked narrowly."""
import struct
import time
from socket import *


def used():
    words = open("/proc/net/sockstat").read().split()
    return int(words[2])


# Linux frees the sockets of the command that has set the namespace up a little later.
while used():
    time.sleep(0.01)
before, kept = used(), [socket() for _ in range(50)]
print("sockets without an address:", used() - before)


def dump(kind, body):
    link = socket(AF_NETLINK, SOCK_RAW)
    link.setsockopt(270, 12, 1)  # NETLINK_GET_STRICT_CHK
    link.send(struct.pack("IHHII", 16 + len(body), kind, 0x301, 1, 0) + body)
    data = b""
    while True:
        data = data or link.recv(99999)
        length, answer = struct.unpack_from("IH", data)
        if answer < 4:
            return
        yield data[16:length]
        data = data[length:]


print("interfaces:", {struct.unpack_from("I", it, 4)[0] for it in dump(22, struct.pack("4BI", AF_INET, 0, 0, 0, 1))})
print("tables:", {it[4] for it in dump(26, struct.pack("8BI", AF_INET, 0, 0, 0, 255, 0, 0, 0, 0))})
