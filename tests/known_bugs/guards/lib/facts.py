"""Encodes the ledger's facts, reads and extends a journal, and calls a fleet's servers with a plan's credentials."""

import http.client
import json
import os
import ssl
import struct
import tempfile
from pathlib import Path

IV = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19]
LANES = [(0, 4, 8, 12), (1, 5, 9, 13), (2, 6, 10, 14), (3, 7, 11, 15), (0, 5, 10, 15), (1, 6, 11, 12), (2, 7, 8, 13), (3, 4, 9, 14)]
ORDER = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8]


def squeeze(chain, block, counter, flags):
    v, m = chain + IV[:4] + [counter, 0, len(block), flags], struct.unpack("<16I", block.ljust(64, b"\0"))
    for _ in range(7):
        for i, (a, b, c, d) in enumerate(LANES):
            for word, r, s in (m[2 * i], 16, 12), (m[2 * i + 1], 8, 7):
                v[a] = v[a] + v[b] + word & 0xFFFFFFFF
                x = v[d] ^ v[a]
                v[d] = (x >> r | x << 32 - r) & 0xFFFFFFFF
                v[c] = v[c] + v[d] & 0xFFFFFFFF
                x = v[b] ^ v[c]
                v[b] = (x >> s | x << 32 - s) & 0xFFFFFFFF
        m = [m[i] for i in ORDER]
    return [v[i] ^ v[i + 8] for i in range(8)]


def blake3(data, first=0, root=8):
    if len(data) > 1024:
        left = 1 << ((len(data) - 1) // 1024).bit_length() - 1
        both = blake3(data[: left * 1024], first, 0) + blake3(data[left * 1024 :], first + left, 0)
        return struct.pack("<8I", *squeeze(IV, both, 0, 4 | root))
    chain = IV
    for at in range(0, max(len(data), 1), 64):
        chain = squeeze(chain, data[at : at + 64], first, (at == 0) | (2 | root) * (at + 64 >= len(data)))
    return struct.pack("<8I", *chain)


def num(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + num(n >> 7)


def text(s):
    s = s.encode() if isinstance(s, str) else s
    return num(len(s)) + s


def many(items):
    items = list(items)
    return num(len(items)) + b"".join(items)


def fact(sweep, kind, *fields):
    return b"\1" + (b"\1" + sweep if sweep else b"\0") + num(kind) + b"".join(fields)


NAMED, ORDER_, WITHDRAWN, INPUTS, ATTEMPT, BLOB, COPY, LOST, FOUND, DELETE, DELETED = range(11)
LARGE, CONTINUES = 14, 18


def run(seed):
    return num(seed) + b"\0"


def attempt(sweep, seed, event):
    return fact(sweep, ATTEMPT, run(seed), num(1), num(1), event)


def ran(digest, failures=(), sometimes=(), allowed=(), keeps_trace=True):
    return (
        b"\0"
        + digest
        + num(bool(failures))
        + many(map(text, failures))
        + many(text(s) + b"\0" for s in sometimes)
        + b"\0"
        + many(text(s) + b"\1" for s in allowed)
        + b"\0"
        + bytes([keeps_trace, 0, 0])
        + text("w")
        + b"\1\1\1\0"
    )


def lost(sweep, copy, problem="gone"):
    return fact(sweep, LOST, copy, os.urandom(16), text(problem))


def large(outer, content_hash, sweep):
    return fact(outer, LARGE, content_hash, num(2), sweep)


def blob(sweep, b):
    held = (run(h["seed"]) + h["digest"] + h["failed"] + num(h["start"]) + num(h["end"]) + h["hash"] for h in b["runs"])
    return fact(sweep, BLOB, b["hash"], num(b["bytes"]), many(held))


def copy(sweep, c):
    return fact(sweep, COPY, c["id"], text(c["shelf"]), c["blob"], num(c["bytes"]))


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, n):
        self.at += n
        return self.data[self.at - n : self.at]

    def num(self):
        b = self.take(1)[0]
        return b if b < 128 else b - 128 + (self.num() << 7)

    def text(self):
        return self.take(self.num()).decode()


def records(path):
    journal = Reader(Path(path).read_bytes())
    journal.at = journal.data.index(b"\xf7TL")
    while (marker := journal.take(4)).startswith(b"\xf7TL"):
        size = struct.unpack("<I", journal.take(20)[:4])[0]
        frame = Reader(journal.take(size))
        while marker.endswith(b"r") and frame.at < size:
            yield frame.take(struct.unpack("<I", frame.take(4))[0])


def sweeps(path):
    """By name, each sweep's id, blobs and copies."""
    by_id, by_name = {}, {}
    for record in records(path):
        r = Reader(record)
        if r.take(2) not in (b"\1\1", b"\2\1"):
            continue
        id = r.take(32)
        sweep, kind = by_id.setdefault(id, {"id": id, "blobs": [], "copies": []}), r.num()
        if kind == NAMED:
            by_name[r.text()] = sweep
        if kind == COPY:
            sweep["copies"].append({"id": r.take(16), "shelf": r.text(), "blob": r.take(32), "bytes": r.num()})
        if kind == BLOB:
            held = lambda r=r: {
                "seed": r.num(),
                "branches": r.num(),
                "digest": r.take(32),
                "failed": r.take(1),
                "start": r.num(),
                "end": r.num(),
                "hash": r.take(32),
            }
            sweep["blobs"].append({"hash": r.take(32), "bytes": r.num(), "runs": [held() for _ in range(r.num())]})
    return by_name


def extend(path, facts):
    def frame(marker, payload):
        start = marker + struct.pack("<I", len(payload))
        return start + blake3(start + payload)[:16] + payload

    with open(path, "ab") as journal:
        journal.write(frame(b"\xf7TLr", b"".join(struct.pack("<I", len(f)) + f for f in facts)))
        journal.write(frame(b"\xf7TLs", struct.pack("<Q", journal.tell())))


class Member:
    def __init__(self, path):
        self.plan = json.loads(Path(path).read_text())
        keys = self.plan["credentials"]
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.load_verify_locations(cadata=keys["authority"])
        with tempfile.NamedTemporaryFile("w") as pem:
            pem.write(keys["certificate"] + keys["key"])
            pem.flush()
            self.tls.load_cert_chain(pem.name)

    def ask(self, address, method, path, body=None, headers=None, timeout=8):
        if headers is None:
            headers = {}
        line = http.client.HTTPSConnection(address, context=self.tls, timeout=timeout)
        try:
            line.request(method, path, body, headers)
            answer = line.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, str(error).encode()

    def keeper(self, *request):
        return self.ask(self.plan["keepers"][0]["address"], *request)

    def append(self, *facts):
        return self.keeper("POST", "/ledger/append", many(map(text, facts)))[0]

    def duty(self, path, value, timeout=8):
        for keeper in self.plan["keepers"]:
            if b"elected" in self.ask(keeper["address"], "GET", "/status")[1].lower():
                return self.ask(keeper["address"], "POST", path, json.dumps(value), {"content-type": "application/json"}, timeout)
        return -1, b"nobody is elected"
