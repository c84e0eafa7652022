"""Writes down what the servers really hold: the ledger's facts, the files on the shelves' disks, and what probes are told."""

import hashlib
import itertools
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import wire

TOPIC_S = 15
LAST_ROUND_THREADS = 8
DELETIONS = wire.DELETIONS.hex()


def digest_of(data):
    return hashlib.sha256(data).hexdigest()[:16]


class Witness:
    """Follows the ledger, and compares it with the disks and with `fleet status`."""

    def __init__(self, fleet, done):
        self.fleet, self.record, self.done, self.lock = fleet, fleet.record, done, threading.RLock()
        self.keeper, self.before, self.expiring = 0, [], set()
        # The sweeps that the check has asked to be deleted, with their names, and the names of those that have been.
        self.doomed, self.deleted = {}, set()
        self.forget()

    def forget(self):
        """Begins anew, as is right after a rollback."""
        with self.lock:
            self.facts, self.cursors, self.stores, self.beginnings = defaultdict(set), {}, {}, {}
            self.finished, self.holders, self.failed = set(), defaultdict(set), set()

    def catch_up(self):
        """Returns whether some keeper has answered for every sweep."""
        with self.lock:
            for _ in self.fleet.keepers:
                if self.follow(None) and all(map(self.follow, [DELETIONS, *(sweep for sweep in self.stores if sweep not in self.doomed)])):
                    return True
                self.keeper = (self.keeper + 1) % len(self.fleet.keepers)
            return False

    def follow(self, sweep):
        keeper, topic = self.fleet.keepers[self.keeper], sweep and bytes.fromhex(sweep)
        facts, cursor = self.fleet.owner.read(keeper, topic, self.cursors.get(sweep, wire.START), timeout=2)
        if facts is None:
            return False
        news = [wire.decode(fact) for fact in dict.fromkeys(facts) if fact not in self.facts[sweep]]
        self.cursors[sweep] = cursor
        self.facts[sweep].update(facts)
        for its_sweep, fact in news:
            if fact:
                self.learn(its_sweep, fact)
        if sweep in self.stores and news:
            self.record.add("facts", store=self.stores[sweep], facts=[fact for _, fact in news if fact])
        return True

    def learn(self, sweep, fact):
        if fact["fact"] == "named":
            self.stores.setdefault(sweep, fact["name"] + " again" * (fact["name"] in self.doomed.values()))
        elif fact["fact"] == "store deleted":
            self.deleted.add(fact["name"])
            self.record.add("store deleted", store=self.stores.get(sweep), by=fact["by"], at=fact["at_ms"] / 1000)
        elif fact["fact"] == "result":
            self.finished.add((self.stores[sweep], fact["name"], fact["digest"]))
        elif fact["fact"] == "continues":
            self.beginnings[fact["blob"]] = fact["beginning"]
        for held in fact.get("runs", []):
            run = self.stores[sweep], held["name"], held["digest"]
            self.holders[run].add(fact["blob"])
            if held["has_failed"]:
                self.failed.add(run)

    def doom(self, store: str) -> bytes:
        """Follows that store no further, and returns its sweep."""
        with self.lock:
            (sweep,) = (sweep for sweep, name in self.stores.items() if name == store)
            self.doomed[sweep], self.finished = store, {run for run in self.finished if run[0] != store}
            return bytes.fromhex(sweep)

    def wait_for_deletion(self, store: str, seconds: float) -> bool | None:
        give_up = time.time() + seconds
        while store not in self.deleted and time.time() < give_up:
            time.sleep(0.5)
        return store in self.deleted or None

    def blobs_of(self, store):
        """Returns the blobs of each of a store's runs, or None if no keeper answers."""
        with self.lock:
            return {run: set(blobs) for run, blobs in self.holders.items() if run[0] == store} if self.catch_up() else None

    def short_runs(self, copies_of_a_failure=2):
        """Names the finished runs that too few disks have, or whose beginning too few have. A name changes when any disk is harmed."""
        has_ledger, harms, places = self.catch_up(), self.fleet.harms, defaultdict(set)
        for shelf in list(self.fleet.shelves):
            with shelf.lock:
                began, files = time.time(), shelf.blobs()
                self.record.add_listing("disk", f"disk of {shelf.name}", files, node=shelf.name, began=began, ended=time.time())
            for name in files:
                places[name[:64]].add(shelf.name)

        def is_short(run):
            shelves = {shelf for blob in self.holders[run] for shelf in places[blob]}
            starts = {shelf for blob in self.holders[run] if places[blob] for shelf in places[self.beginnings.get(blob, blob)]}
            return min(len(shelves), len(starts)) < (copies_of_a_failure if run in self.failed else 0 if run[0] in self.expiring else 2)

        with self.lock:
            short = sorted(filter(is_short, self.finished)) if has_ledger and harms == self.fleet.harms else []
        return [f"{store} {name} {digest:.8} after harm {harms}" for store, name, digest in short]

    def compare_status(self, rng):
        began = time.time()
        (is_whole, said), ended = self.fleet.status(), time.time()
        after = self.short_runs()
        short = sorted(set(self.before) & set(after))[:5]
        self.record.add("status", is_whole=is_whole, said=said, short=short, began=began, ended=ended)
        self.before = after
        self.done.wait(rng.uniform(0, 0.6))

    def last_round(self):
        self.record.add("short", runs=self.short_runs(copies_of_a_failure=3)[:20])
        for keeper, sweep in itertools.product(self.fleet.keepers, self.facts.keys() - self.doomed.keys()):
            facts, _ = self.fleet.owner.read(keeper, sweep and bytes.fromhex(sweep), timeout=60)
            lacking = [str(wire.decode(fact)[1]) for fact in self.facts[sweep] - set(facts or [])
                       if sweep == DELETIONS or wire.decode(fact)[0] not in self.doomed]
            self.record.add("ledger", node=keeper.name, store=self.stores.get(sweep), has_answered=facts is not None, lacking=lacking[:20])


class Probe:
    """Writes through one server, and reads what was written. Nobody has a receipt for its facts, so no loss of those is mended."""

    def __init__(self, fleet, done):
        self.fleet, self.record, self.done = fleet, fleet.record, done
        self.numbers, self.topics, self.written = itertools.count(), [], defaultdict(list)

    def append(self, keeper):
        began, name = time.time(), str(next(self.numbers))
        topic = int(began / TOPIC_S)
        if topic not in self.topics:
            self.topics.append(topic)
        status = self.fleet.owner.append(keeper, wire.note(topic.to_bytes(32), name))
        self.record.add("append", node=keeper.name, topic=topic, name=name, status=status, began=began)
        return status == 200

    def read(self, keeper, topic):
        began, (facts, _) = time.time(), self.fleet.owner.read(keeper, topic.to_bytes(32))
        if facts is None:
            return self.record.add("read", node=keeper.name, topic=topic, began=began)
        rows = {wire.decode(fact)[1]["problem"]: True for fact in facts}
        return self.record.add_listing("read", f"{topic} at {keeper.name}", rows, node=keeper.name, topic=topic, began=began, ended=time.time())

    def ask_keeper(self, rng, keeper):
        """Reads first, so that a keeper which has just returned is asked before any write has made it catch up."""
        for count in (2, 5, len(self.topics)) if self.topics else []:
            self.read(keeper, rng.choice(self.topics[-count:]))
        self.append(keeper)
        self.done.wait(0.15)

    def request(self, shelf, method, name, body=b"", caller=None):
        began = time.time()
        status, answer = (caller or self.fleet.owner).request(shelf, method, f"/blobs/{name[:2]}/{name}", body)
        value = digest_of(body if method == "PUT" else answer)
        self.record.add("blob", node=shelf.name, method=method, name=name, status=status, value=value, began=began)
        return status

    def name(self, text):
        hashed = hashlib.sha256(text.encode()).hexdigest()
        return f"{hashed}.{hashed[:32]}"

    def ask_shelf(self, rng):
        shelf, count = rng.choice(self.fleet.shelves), next(self.numbers)
        name, written = self.name(f"once {count}"), self.written[shelf]
        if self.request(shelf, "PUT", name, rng.randbytes(5 << 20 if count % 1000 == 777 else rng.randrange(200, 9000))) == 201:
            written.append(name)
        for name in rng.choices(written[-rng.choice([20, 200, 100000]) :], k=3) if written else []:
            if self.request(shelf, "GET", name) is None:
                break
        draw, slot = rng.random(), self.name(f"race {int(time.time())} {shelf.name}")
        if draw < 0.5:
            self.request(shelf, "PUT", slot, rng.randbytes(50))
            self.request(shelf, "GET", slot)
        elif draw < 0.6 and written:
            self.request(shelf, rng.choice(["PUT", "DELETE"]), rng.choice(written), caller=self.fleet.worker)
        self.done.wait(0.15)

    def loops(self):
        keepers = [lambda rng, keeper=keeper: self.ask_keeper(rng, keeper) for keeper in self.fleet.keepers]
        return keepers + [self.ask_shelf] * len(self.fleet.shelves)

    def last_round(self):
        with ThreadPoolExecutor(LAST_ROUND_THREADS) as pool:
            asked = [pool.submit(self.read, keeper, topic) for keeper, topic in itertools.product(self.fleet.keepers, self.topics)]
            asked += [pool.submit(self.request, shelf, "GET", name) for shelf in self.fleet.shelves for name in self.written[shelf]]
            for question in asked:
                question.result()
