"""Passes messages with ids on a random walk, and holds each for a while, so that times say nothing of their way.

Usage: courier.py tcp|udp|flood ID_BYTES RELAY...

A flood is on TCP, and passes each new message to all peers.
"""

import heapq
import os
import random
import select
import socket
import sys
import time

PORT = 7000
MESSAGE_BYTES = 96
MESSAGES = 12
HOPS = 4

Link = socket.socket | tuple[str, int]

is_tcp = sys.argv[1] != "udp"
is_flood = sys.argv[1] == "flood"
id_bytes = int(sys.argv[2])
own = socket.socket(type=socket.SOCK_STREAM if is_tcp else socket.SOCK_DGRAM)
own.bind(("", PORT))
links: list[Link] = []
buffers: dict[socket.socket, bytes] = {}
known: set[str] = set()
due: list[tuple[float, int, str]] = []


def add_link(link: Link) -> None:
    links.append(link)
    if isinstance(link, socket.socket):
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        buffers[link] = b""


def send(hops: int, name: str) -> None:
    text = f"COURIER/1.0 hops={hops} content-type=text/plain id={name} and the usual greetings"
    message = text.encode().ljust(MESSAGE_BYTES)
    known.add(name)
    print("send", name, flush=True)
    for link in links if is_flood else [random.choice(links)]:
        if isinstance(link, socket.socket):
            link.sendall(message)
        else:
            own.sendto(message, link)


def take(message: bytes) -> None:
    words = dict(word.split("=") for word in message.decode().split() if "=" in word)
    print("got", words["id"], flush=True)
    hops, name = int(words["hops"]) - 1, words["id"]
    if name not in known if is_flood else hops > 0:
        heapq.heappush(due, (time.monotonic() + random.uniform(0, 0.6), max(hops, 0), name))
    known.add(name)


def receive(ready: socket.socket) -> None:
    if ready is not own:
        buffers[ready] += ready.recv(1 << 16)
        while len(buffers[ready]) >= MESSAGE_BYTES:
            take(buffers[ready][:MESSAGE_BYTES])
            buffers[ready] = buffers[ready][MESSAGE_BYTES:]
    elif is_tcp:
        add_link(own.accept()[0])
    else:
        message, sender = own.recvfrom(1 << 16)
        if sender not in links:
            add_link(sender)
        if message != b"hello":
            take(message)


if is_tcp:
    own.listen()
time.sleep(1)
for relay in sys.argv[3:]:
    address = (socket.gethostbyname(relay), PORT)
    if is_tcp:
        add_link(socket.create_connection(address))
    else:
        add_link(address)
        own.sendto(b"hello", address)
for _ in range(MESSAGES):
    heapq.heappush(due, (time.monotonic() + random.uniform(1, 3), HOPS, os.urandom(id_bytes).hex()))
while True:
    timeout = max(0.0, due[0][0] - time.monotonic()) if due else None
    for readable in select.select([own, *buffers], [], [], timeout)[0]:
        receive(readable)
    while due and due[0][0] <= time.monotonic():
        send(*heapq.heappop(due)[1:])
