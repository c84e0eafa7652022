"""Adds numbers to a set in the store on this host, and reads the set back after each one.

A number whose write was acknowledged must be in every later read. One whose write failed or timed
out may be there or not.
"""

import base64
import http.client
import itertools
import json
import socket
import sys
import time

TIMEOUT_S = 1
NAME = socket.gethostname()


class Redis:
    """Asks this host's Sentinel where the primary is before every command."""

    def add(self, number):
        self.at_primary("SADD", NAME, number)

    def read(self):
        return self.at_primary("SMEMBERS", NAME)

    def at_primary(self, *words):
        host, port = self.call("localhost", 26379, "SENTINEL", "get-master-addr-by-name", "store")
        return self.call(host, port, *words)

    def call(self, host, port, *words):
        with socket.create_connection((host, port), TIMEOUT_S) as connection:
            connection.sendall(" ".join(words).encode() + b"\r\n")
            return self.reply(connection.makefile())

    def reply(self, lines):
        line = lines.readline().strip()
        if line.startswith("*"):
            return [self.reply(lines) for _ in range(int(line[1:]))]
        if line.startswith("$"):
            return lines.readline().strip()
        if not line.startswith(":"):
            raise ConnectionError(line)


class Etcd:
    """Talks to this host's member."""

    def add(self, number):
        self.call("put", key=f"{NAME}/{number}", value=number)

    def read(self):
        found = self.call("range", key=f"{NAME}/", range_end=f"{NAME}0")
        return [base64.b64decode(pair["value"]).decode() for pair in found.get("kvs", [])]

    def call(self, verb, **fields):
        encoded = {key: base64.b64encode(text.encode()).decode() for key, text in fields.items()}
        connection = http.client.HTTPConnection("127.0.0.1", 2379, TIMEOUT_S)
        connection.request("POST", f"/v3/kv/{verb}", json.dumps(encoded))
        response = connection.getresponse()
        if response.status != 200:
            raise ConnectionError(response.status)
        return json.load(response)


store = {"redis": Redis, "etcd": Etcd}[sys.argv[1]]()
acknowledged = set()
for number in itertools.count():
    time.sleep(0.5)
    try:
        store.add(str(number))
        acknowledged.add(number)
        lost = acknowledged - set(map(int, store.read()))
    except OSError:
        continue
    if lost:
        print(f"lost {len(lost)} acknowledged writes: {min(lost)} to {max(lost)}", flush=True)
        acknowledged -= lost
    print(f"the store has {len(acknowledged)} of mine", flush=True)
