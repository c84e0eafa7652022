#!/usr/bin/python3 -SI
# A lease that expires between check and use: its old holder overwrites the new holder's record.
# Usage: ledger.py [--fixed] locks|store|worker
import os, select, sys, time
from _random import Random
from _socket import socket, IPPROTO_TCP, TCP_NODELAY

FIXED = "--fixed" in sys.argv
LOCKS, STORE, PORT = "10.1.0.1", "10.1.0.2", 7000
LEASE, MARGIN, TICK = 0.6, 0.3, 0.1
random = Random().random


def send(fd, *words):
    data = " ".join(map(str, words)).encode().ljust(32)
    while data:
        data = data[os.write(fd, data):]


def receive(fd):
    data = b""
    while len(data) < 32:
        data += os.read(fd, 32 - len(data)) or time.sleep(1e6)
    return data.decode().split()


def serve(answer):
    listener, clients = socket(), []
    listener.bind(("", PORT))
    listener.listen(16)
    while True:
        for fd in select.select([listener, *clients], [], [])[0]:
            if fd is listener:
                clients.append(listener._accept()[0])
            else:
                send(fd, answer(fd, *receive(fd)))


def locks():
    holder, token, expires = None, 0, 0

    def answer(client, _):
        nonlocal holder, token, expires
        if time.monotonic() >= expires:
            holder, token = client, token + 1
        if client != holder:
            return 0
        expires = time.monotonic() + LEASE
        return token

    serve(answer)


def store():
    version = newest = 0

    def answer(_, verb, token, base=None):
        nonlocal version, newest
        newest = max(newest, int(token))
        if FIXED and int(token) < newest:  # The fix: fencing.
            return -1
        if verb == "write":
            if int(base) != version:
                sys.exit(f"BUG: lease {token} overwrote version {version}, having read {base}")
            version += 1
        return version

    serve(answer)


def connect(address):
    while True:
        link = socket()
        link.setsockopt(IPPROTO_TCP, TCP_NODELAY, 1)
        if link.connect_ex((address, PORT)) == 0:
            return link.detach()
        link.close()
        time.sleep(TICK)


def call(fd, *words):
    send(fd, *words)
    return int(receive(fd)[0])


def worker():
    to_locks, to_store, last_token = connect(LOCKS), connect(STORE), 0
    while True:
        time.sleep(TICK)
        expires = time.monotonic() + LEASE
        token = call(to_locks, "acquire")
        if not token:
            continue
        version = call(to_store, "read", token)
        if token != last_token:
            print("took over with lease", token, flush=True)
        elif random() > 0.05:
            continue
        if version < 0 or time.monotonic() > expires - MARGIN:
            continue
        with open("journal", "a") as journal:
            journal.write(f"{token} {version}\n")
            journal.flush()
            os.fsync(journal.fileno())
        call(to_store, "write", token, version)
        last_token = token


{"locks": locks, "store": store, "worker": worker}[sys.argv[-1]]()
