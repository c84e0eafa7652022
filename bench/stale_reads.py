"""Writes a counter through one etcd member, and reads it from the next, which answers without asking the others."""

import base64
import contextlib
import http.client
import itertools
import json
import sys
import time
from typing import Any

ALLOWED_LAG_S = 3
OWN = int(sys.argv[1])
KEY = base64.b64encode(f"k{OWN}".encode()).decode()
TROUBLES = (OSError, ValueError, http.client.HTTPException)


def call(member: int, verb: str, **fields: object) -> Any:
    connection = http.client.HTTPConnection(f"member{member % 3}", 2379, timeout=1)
    connection.request("POST", f"/v3/kv/{verb}", json.dumps(fields))
    response = connection.getresponse()
    if response.status != http.HTTPStatus.OK:
        raise ConnectionError(response.status)
    return json.load(response)


acknowledged: list[tuple[float, int]] = []
for count in itertools.count(1):
    time.sleep(0.2)
    with contextlib.suppress(*TROUBLES):
        call(OWN, "put", key=KEY, value=base64.b64encode(str(count).encode()).decode())
        acknowledged.append((time.monotonic(), count))
    with contextlib.suppress(*TROUBLES):
        began = time.monotonic()
        found = call(OWN + 1, "range", key=KEY, serializable=True)
        seen = int(base64.b64decode(found["kvs"][0]["value"])) if "kvs" in found else 0
        if any(at < began - ALLOWED_LAG_S and value > seen for at, value in acknowledged):
            print("BUG: a stale read of", seen)
