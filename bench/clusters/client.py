"""client.py zookeeper|rabbitmq HOST,HOST,...: makes 400 writes, ten a second, and tries each until a server confirms it."""

import itertools
import socket
import struct
import sys
import time
from collections.abc import Iterator

WRITES = 400
NODE_EXISTS = -110


def zookeeper(host: str, keys: range) -> Iterator[int]:
    def sized(data: bytes) -> bytes:
        return struct.pack(">i", len(data)) + data

    with socket.create_connection((host, 2181), 5) as server, server.makefile("rb") as replies:

        def ask(request: bytes) -> bytes:
            server.sendall(sized(request))
            return replies.read(struct.unpack(">i", replies.read(4))[0])

        ask(struct.pack(">iqiq", 0, 0, 20_000, 0) + sized(bytes(16)))
        open_to_all = struct.pack(">ii", 1, 31) + sized(b"world") + sized(b"anyone")
        for key in keys:
            create = struct.pack(">ii", key + 1, 1) + sized(b"/key%d" % key) + sized(b"value")
            if struct.unpack_from(">iqi", ask(create + open_to_all + bytes(4)))[2] not in (0, NODE_EXISTS):
                return
            yield key


def rabbitmq(host: str, keys: range) -> Iterator[int]:
    with socket.create_connection((host, 61613), 5) as server:

        def ask(frame: str) -> bytes:
            server.sendall(frame.encode() + b"\0")
            reply = b""
            while (byte := server.recv(1)) not in (b"", b"\0"):
                reply += byte
            return reply

        ask("CONNECT\nlogin:guest\npasscode:guest\n\n")
        for key in keys:
            send = f"SEND\ndestination:/queue/keys\nx-queue-type:quorum\nreceipt:{key}\n\nvalue"
            if not ask(send).lstrip().startswith(b"RECEIPT"):
                return
            yield key


def main() -> None:
    write = {"zookeeper": zookeeper, "rabbitmq": rabbitmq}[sys.argv[1]]
    hosts, written = itertools.cycle(sys.argv[2].split(",")), 0
    while written < WRITES:
        try:
            for key in write(next(hosts), range(written, WRITES)):
                written = key + 1
                time.sleep(0.1)
        except (OSError, struct.error):
            pass
        time.sleep(0.5)


main()
