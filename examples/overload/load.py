"""A server that computes for each request, and a client that sends requests at a steady rate."""

import socket
import sys
import time

PORT = 7000
STEP_SECONDS = 2.5


def serve():
    connection, _ = socket.create_server(("", PORT)).accept()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while connection.recv(1):
        sum(number * number for number in range(1000))
        connection.send(b"!")
    time.sleep(3600)


def count_answers(connection):
    try:
        return len(connection.recv(4096, socket.MSG_DONTWAIT))
    except BlockingIOError:
        return 0


def ask(rates):
    connection = socket.create_connection(("server", PORT))
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    waiting = 0
    for step, rate in enumerate(rates, 1):
        longest = 0
        for _ in range(rate):
            connection.send(b"?")
            waiting += 1 - count_answers(connection)
            longest = max(longest, waiting)
            time.sleep(1 / rate)
        print(f"step {step}: {rate} requests a second, at most {longest} waiting")
        time.sleep(STEP_SECONDS - 1)
        waiting -= count_answers(connection)


serve() if sys.argv[1] == "serve" else ask([int(rate) for rate in sys.argv[2:]])
