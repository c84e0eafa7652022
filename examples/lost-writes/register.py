"""Reads and writes a few keys through this host's etcd member, and prints the history.

With the argument `serializable`, the member answers reads alone, without asking the others.
"""

import base64
import http.client
import json
import random
import sys
import time


def call(verb, **fields):
    connection = http.client.HTTPConnection("127.0.0.1", 2379, timeout=1)
    connection.request("POST", f"/v3/kv/{verb}", json.dumps(fields))
    response = connection.getresponse()
    if response.status != 200:
        raise ConnectionError(response.status)
    return json.load(response)


def encode(text):
    return base64.b64encode(str(text).encode()).decode()


def perform(f, key, value):
    if f == "write":
        call("put", key=encode(key), value=encode(value))
        return value
    found = call("range", key=encode(key), serializable="serializable" in sys.argv)
    return int(base64.b64decode(found["kvs"][0]["value"])) if "kvs" in found else None


def record(kind, operation):
    print("history:", json.dumps({"type": kind, **operation}), flush=True)


while True:
    time.sleep(random.uniform(0, 0.4))
    f = random.choice(["read", "write"])
    operation = {"f": f, "key": random.choice("xy"), "value": random.randrange(100) if f == "write" else None}
    record("invoke", operation)
    try:
        record("ok", {**operation, "value": perform(**operation)})
    except OSError:
        record("info", operation)
