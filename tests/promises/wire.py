"""Plain HTTPS requests to one keeper or one shelf, and as much of the ledger's encoding as the check reads."""

import http.client
import json
import ssl

KEEPER_PORT, ETCD_PORT, SHELF_PORT = 7400, 7401, 7410
NAMED, ATTEMPT, BLOB, COPY, LOST, DELETE, CONTINUES, STORE_DELETED = 0, 4, 5, 6, 7, 9, 18, 21
# Stands for the topic of all stores' deletions, where a sweep is expected.
DELETIONS = b"\4"
START = (0, 0)


class Caller:
    """Has the credentials of a plan. It keeps no receipts, so it never mends what it looks at."""

    def __init__(self, plan):
        credentials = json.loads(plan.read_text())["credentials"]
        pem = plan.parent.with_name(f"{plan.stem}.pem")
        pem.write_text(credentials["certificate"] + credentials["key"])
        self.context = ssl.create_default_context(cadata=credentials["authority"])
        self.context.load_cert_chain(pem)

    def request(self, node, method, path, body=b"", timeout=6):
        """Returns the status and the body. The status is None if there was no answer."""
        link = http.client.HTTPSConnection(node.machine.address, node.port, timeout=timeout, context=self.context)
        try:
            link.request(method, path, body, {"Content-Type": "application/json"} if isinstance(body, str) else {})
            answer = link.getresponse()
            return answer.status, answer.read()
        except (OSError, http.client.HTTPException):
            return None, b""
        finally:
            link.close()

    def standing(self, keeper):
        status, body = self.request(keeper, "GET", "/status", timeout=2)
        return json.loads(body)["standing"] if status == 200 else None

    def append(self, keeper, fact):
        return self.request(keeper, "POST", "/ledger/append", number(1) + number(len(fact)) + fact)[0]

    def read(self, keeper, sweep, cursor=START, timeout=6):
        """Returns the facts of a sweep's runs, or of the catalog, and the cursor after them. Both are None without an answer."""
        facts, topic = [], DELETIONS if sweep == DELETIONS else b"\2" + sweep if sweep else b"\0"
        while True:
            question = topic + b"".join(map(number, [*cursor, *START, 0, 0]))
            status, body = self.request(keeper, "POST", "/ledger/read", question, timeout)
            if status != 200:
                return None, None
            page = Reader(body)
            facts += page.many(page.sized)
            page.optional(page.hash)
            cursor = page.number(), page.number()
            if page.number():
                return facts, cursor


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


class Reader:
    def __init__(self, data):
        self.data, self.place = data, 0

    def take(self, count):
        self.place += count
        assert self.place <= len(self.data), "the ledger's encoding has changed"
        return self.data[self.place - count : self.place]

    def number(self):
        byte = self.take(1)[0]
        return byte if byte < 128 else byte & 127 | self.number() << 7

    def sized(self):
        return self.take(self.number())

    def text(self):
        return self.sized().decode()

    def hash(self):
        return self.take(32).hex()

    def id(self):
        return self.take(16).hex()

    def many(self, read):
        return [read() for _ in range(self.number())]

    def optional(self, read):
        return read() if self.number() else None

    def name(self):
        """Reads the name of a run: its seed, and its branches."""
        seed = self.number()
        return " ".join([str(seed), *self.many(lambda: f"{self.number()}ns:{self.number() if self.number() else 'calm'}")])

    def held(self):
        run = {"name": self.name(), "digest": self.hash(), "has_failed": bool(self.number())}
        self.number(), self.number(), self.hash()
        return run

    def result(self):
        """Reads an attempt. Returns None unless that has stored a trace."""
        name, _started, _nonce, event = self.name(), self.number(), self.number(), self.number()
        if event != 0:
            return None
        digest, _outcome, _failures = self.hash(), self.number(), self.many(self.text)
        for read_value in self.number, self.text, self.number:
            self.many(lambda read_value=read_value: (self.text(), read_value()))
        self.optional(self.hash)
        return {"fact": "result", "name": name, "digest": digest} if self.number() else None


def decode(encoded):
    """Returns a fact's sweep, and its fields or else None if it is of a kind that the check ignores."""
    fact = Reader(encoded)
    # Format 2 only adds to the end of a result.
    assert fact.number() in (1, 2), "the ledger has a new format"
    sweep = fact.optional(fact.hash)
    kinds = {
        NAMED: lambda: {"fact": "named", "name": fact.text()},
        ATTEMPT: fact.result,
        BLOB: lambda: {"fact": "blob", "blob": fact.hash(), "bytes": fact.number(), "runs": fact.many(fact.held)},
        COPY: lambda: {"fact": "copy", "copy": fact.id(), "shelf": fact.text(), "blob": fact.hash(), "bytes": fact.number()},
        LOST: lambda: {"fact": "lost", "copy": fact.id(), "loss": fact.id(), "problem": fact.text()},
        DELETE: lambda: {"fact": "delete", "copy": fact.id()},
        CONTINUES: lambda: {"fact": "continues", "blob": fact.hash(), "beginning": fact.hash()},
        STORE_DELETED: lambda: {"fact": "store deleted", "name": fact.text(), "by": fact.optional(fact.text), "at_ms": fact.number()},
    }
    return sweep, kinds.get(fact.number(), lambda: None)()


def note(sweep, text):
    """Returns a fact that carries `text`. Nobody else reads it, since its sweep has no name."""
    return b"\1\1" + sweep + number(LOST) + bytes(32) + number(len(text)) + text.encode()
