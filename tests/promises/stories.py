"""What users and accidents do to whole stores, while the other faults go on. Each story has a store of its own."""

import contextlib
import itertools
import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import record
from faults import Faults
from fleet import Node, spawn

SEEDS = range(1, 9)
SCENARIO = "{ general: { stop_time: 1 s }, hosts: { reader: { processes: [{ path: /bin/cat, args: /scenario/edition }] } } }"
# The edition is printed before the fork, and random bytes after it.
FORKED = SCENARIO.replace("1 s", "3 s").replace("}]", "}, { path: /usr/bin/od, args: -N8 /dev/urandom, start_time: 2 s }]")
FORK = record.MANNERS["forked"]
# The keepers serve so many workers that want one input, and each mirror as many.
GROUP = 24


class GivenUp(Exception):
    pass


def states(event):
    return {str(row["seed"]): [row["state"], *row.get("digests", [])] for row in map(json.loads, event["out"].splitlines())}


class ContentFaults(Faults):
    """Editions of a file are swept under one name after another, and into a folder. Stores are reused, raced for, copied and damaged."""

    KINDS = ["content_reused", "content_raced", "content_copied", "content_damaged", "content_expired", "content_wiped",
             "content_beginning_lost", "content_beginning_rotten", "content_beginning_expired", "content_mirrored"]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.editions, self.folder = itertools.count(), self.fleet.folder / "reused.store"
        self.scenario, self.plain, self.store = None, None, None

    def prepare(self, kinds):
        if "content_wiped" in kinds:
            self.record.add("episode", name="content_wiped")
            self.content_wiped()

    def run(self, kinds):
        kinds = [kind for kind in kinds if kind != "content_wiped"]
        try:
            if kinds:
                self.content_reused()
            super().run(kinds)
        except GivenUp:
            pass

    def insist(self, what, attempt):
        """Until it gives something. Once faults have stopped and the fleet is whole, it has three tries."""
        tries = 3
        while tries and not self.fleet.is_stuck:
            tries -= self.calm.is_set() and self.fleet.harms == self.fleet.mended_harms and self.fleet.status()[0]
            if (answer := attempt()) is not None:
                return answer
            time.sleep(1)
        if not tries:
            self.record.add("stuck", what=what, said="it got no answer in three tries")
        raise GivenUp

    def step(self, step, *words, read=lambda event: {}, is_sound=lambda event: True, **how):
        """An answer that isn't sound is asked for again if other faults have destroyed copies, and the fleet isn't whole yet."""
        def attempt():
            mended, event = self.fleet.mended_harms, self.users.command(*words, kill_after=60, **how)
            is_harmed = "--fleet" in words and (mended != self.fleet.harms or "has not been merged" in event["out"] + event["err"])
            is_answer = not event["killed"] and not record.is_outage(event) and (not is_harmed or is_sound(event))
            self.record.add("step", step=step, is_answer=is_answer, **(read(event) if is_answer else {}), **event)
            return event if is_answer else None

        return self.insist(step, attempt)

    def edition(self, place="reused", text=SCENARIO, *words):
        """A scenario with a new edition of its file, and the digests of its plain runs."""
        scenario, plain = self.fleet.folder / place / "scenario.yaml", {}
        scenario.parent.mkdir(exist_ok=True)
        scenario.write_text(text)
        scenario.with_name("edition").write_text(f"edition {next(self.editions)}\n")
        for seed in SEEDS:
            self.users.command("run", scenario, "--seed", seed, "--workers", 1, "--out", scenario.parent.with_suffix(".run"), *words)
            plain[str(seed)] = self.users.describe(scenario.parent.with_suffix(".run"))["digest"]
        return scenario, plain

    def submit(self, step, scenario, store, *words, **how):
        return self.step(step, "sweep", scenario, "--seeds", f"1..{SEEDS[-1]}", "--jobs", 1, "--store", *store, *words, **how)

    def list_digests(self, store, plain, **how):
        digests = lambda event: {str(it["seed"]): it["digest"] for it in map(json.loads, event["out"].splitlines())}
        self.step("list", "results", *store, "--json", read=lambda event: {"digests": digests(event), "plain": plain},
                  is_sound=lambda event: "is lost" not in event["err"], **how)

    def verify_sound(self, store):
        is_harm = lambda line: re.search("is lost|the (copy|blob) .*(is missing|checksum)|has not been merged|and \\d+ more", line)
        is_sound = lambda event: event["exit"] != 1 or not all(map(is_harm, event["out"].splitlines()[1:]))
        self.step("verify a sound store", "verify", *store, is_sound=is_sound)

    def new_store(self):
        return self.users.address(f"edition{next(self.editions)}")

    def content_reused(self):
        """A fleet's store can't be emptied, so it must refuse the new edition, and a new name must get it. A folder is emptied."""
        (self.scenario, plain), store = self.edition(), self.new_store()
        if self.store:
            self.submit("sweep other files", self.scenario, self.store)
            self.list_digests(self.store, self.plain)
        self.store, self.plain = store, plain
        shutil.rmtree(self.folder, ignore_errors=True)
        for store in self.store, [self.folder]:
            self.submit("sweep anew", self.scenario, store)
            self.list_digests(store, self.plain)

    def wipe(self):
        """The workers run on, and have no receipts."""
        self.kill(*self.fleet.keepers)
        self.fleet.delete_receipts()
        for node in self.fleet.keepers:
            self.start(node, "empty")
        self.fleet.demand_recovery()

    def content_wiped(self):
        """The ledger is emptied, and two names are used again: one for another file, and one for another scenario too.
        Then their first user returns with her receipts, and must not be shown just one of the two."""
        began, users = time.time(), [Node(self.fleet, name) for name in ("first", "second")]
        stores = [self.new_store(), self.new_store()]
        for user, texts in zip(users, [[SCENARIO, SCENARIO], [SCENARIO, SCENARIO.replace("1 s", "2 s")]]):
            if user is users[1]:
                self.wipe()
            for store, text in zip(stores, texts):
                scenario, plain = self.edition(text=text)
                self.submit("sweep anew", scenario, store, node=user)
                self.list_digests(store, plain)
        for store in stores:
            self.step("ask a divided store", "results", *store, node=users[0])
            self.step("ask a divided store", "sweep", "--store", *store, node=users[0])
        self.wipe()
        self.record.add("wipe", began=began)

    def content_raced(self):
        """Two submitters with different files want one name."""
        rivals, store = [self.edition(place) for place in ("one", "other")], self.new_store()
        with ThreadPoolExecutor(2) as pool:
            events = list(pool.map(lambda rival: self.submit("race", rival[0], store), rivals))
        self.record.add("race", exits=[event["exit"] for event in events], said=[event["err"][-300:] for event in events])
        for (_, plain), event in zip(rivals, events):
            if event["exit"] == 0:
                self.list_digests(store, plain)

    def expire(self, store):
        self.users.witness.expiring.add(store[0])
        self.record.add("expiry", store=store[0])
        self.step("expire", "collect", *store, "--expire-after", "0s")

    def list_expired(self, store, plain):
        expired = {seed: ["expired", digest] for seed, digest in plain.items()}
        self.step("list what has expired", "results", *store, "--json", "--all", read=lambda event: {"digests": states(event), "plain": expired})

    def content_expired(self):
        """The traces of a new store expire, and its file changes. Each run must keep its result, and be made again as it was."""
        (scenario, plain), store, out = self.edition("expiring"), self.new_store(), self.fleet.folder / "remade.run"
        self.submit("sweep anew", scenario, store)
        self.expire(store)
        scenario.with_name("edition").write_text("another\n")
        self.list_expired(store, plain)
        for seed in self.random.sample(sorted(plain), 2):
            remade = lambda _, seed=seed: {"digests": (self.users.describe(out) or {}).get("digest"), "plain": plain[seed]}
            self.step("fetch what has expired", "fetch", *store, "--seed", seed, "--out", out, read=remade)
        self.verify_sound(store)

    def damage(self, path):
        self.random.choice([self.flip, self.flip, self.tear])(path)

    def keeping_workers_out(self):
        pairs = [(worker.machine, keeper.machine) for worker in [*self.fleet.workers, self.fleet.outcast] for keeper in self.fleet.keepers]
        return self.fleet.network.filtering(pairs, "-j DROP")

    def sweep_a_fork(self):
        (scenario, plain), store = self.edition("forking", FORKED, FORK), self.new_store()
        self.submit("sweep anew", scenario, store, FORK)
        return store, plain

    def destroy_beginning(self, store, damage):
        runs = self.insist("the ledger", lambda: self.users.witness.blobs_of(store[0]))
        beginnings = {self.users.witness.beginnings[blob] for blobs in runs.values() for blob in blobs}
        # The audit would otherwise copy the last one while the first are destroyed.
        with contextlib.ExitStack() as pauses:
            for shelf in self.fleet.shelves:
                pauses.enter_context(shelf.paused())
            for shelf in self.fleet.shelves:
                shelf.damage([name for name in shelf.blobs() if name[:64] in beginnings], damage, may_lose_runs=True)

    def fetch_forks(self, store, plain):
        out = self.fleet.folder / "fork.run"
        for seed in self.random.sample(sorted(plain), 2):
            fetched = lambda _, seed=seed: {"digests": (self.users.describe(out) or {}).get("digest"), "plain": plain[seed]}
            self.step("fetch a fork", "fetch", *store, "--seed", seed, "--out", out, read=fetched,
                      is_sound=lambda event: not re.search("is missing|checksum", event["err"]))

    def content_beginning_lost(self, damage=Path.unlink):
        """Every copy of it goes while no worker can make it again, so every command must name the loss. Then the workers
        return, and must mend it with no submitter."""
        store, plain = self.sweep_a_fork()
        lost = {seed: ["lost", digest] for seed, digest in plain.items()}
        with self.fleet.round:
            with self.keeping_workers_out():
                self.destroy_beginning(store, damage)
                self.step("audit without a beginning", "fleet", "audit", self.fleet.plan)
                self.step("list without a beginning", "results", *store, "--json", "--all", read=lambda event: {"digests": states(event), "plain": lost})
                self.step("verify without a beginning", "verify", *store)
            self.fleet.demand_recovery()
            self.list_digests(store, plain)
            self.fetch_forks(store, plain)
            self.verify_sound(store)

    def content_beginning_rotten(self):
        self.content_beginning_lost(self.flip)

    def content_beginning_expired(self):
        """A fork's traces expire, and then its beginning is lost. No run needs that any more."""
        store, plain = self.sweep_a_fork()
        self.expire(store)
        with self.fleet.round:
            self.destroy_beginning(store, Path.unlink)
            self.fleet.demand("audit")
            self.fleet.demand_recovery()
        self.list_expired(store, plain)
        self.fetch_forks(store, plain)
        self.verify_sound(store)

    def ask_for_mirror(self, program):
        """Asks as a crowd of workers would, and leaves the first mirror a few places for real ones."""
        for keeper in self.fleet.keepers:
            for path in (keeper.folder / "inputs").iterdir():
                with contextlib.suppress(FileNotFoundError):
                    if path.stat().st_size == len(program) and path.read_bytes() == program and self.fleet.owner.standing(keeper) == "elected":
                        answers = [self.fleet.worker.request(keeper, "POST", "/shelves/mirror", json.dumps(path.name)) for _ in range(2 * GROUP - 3)]
                        return path.name if answers[-1][0] == 200 and json.loads(answers[-1][1]) else None
        return None

    def content_mirrored(self):
        """A large, new program is mirrored on a shelf, and the mirror is spoilt before any worker has read it."""
        program, path = Path("/bin/cat").read_bytes() + self.random.randbytes(1 << 20), self.fleet.folder / "mirrored" / "cat"
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(program)
        path.chmod(0o755)
        (scenario, plain), store = self.edition("mirrored", SCENARIO.replace("/bin/cat", "./cat")), self.new_store()
        refusals = lambda: sum(worker.log.read_bytes().count(b"from the keepers instead") for worker in self.fleet.workers)
        with self.fleet.round:
            with self.keeping_workers_out():
                self.submit("sweep anew", scenario, store, "--detach")
                mirrored, before = self.insist("a mirror", lambda: self.ask_for_mirror(program)), refusals()
                for shelf in self.fleet.shelves:
                    shelf.damage([name for name in shelf.blobs() if name[:64] == mirrored], self.damage, may_lose_runs=True)
            self.fleet.mended_harms = self.fleet.harms
            self.submit("sweep with a spoilt mirror", scenario, store)
        self.record.add("mirror", refusals=refusals() - before)
        self.list_digests(store, plain)

    def content_copied(self):
        copy = shutil.copytree(self.folder, self.folder.with_name("copy.store"), symlinks=True)
        self.verify_sound([copy])
        for path in copy.glob("blobs/*/*"):
            self.damage(path)
        self.step("verify a damaged store", "verify", copy)
        self.verify_sound([self.folder])
        shutil.rmtree(copy)

    def content_damaged(self):
        """Every copy of every trace, so that it doesn't matter which a reader takes. Only the audit may be quicker than `verify`."""
        runs = lambda: self.insist("the ledger", lambda: self.users.witness.blobs_of(self.store[0]))
        with self.fleet.round:
            blobs = set().union(*runs().values())
            for shelf in self.fleet.shelves:
                shelf.damage([name for name in shelf.blobs() if name[:64] in blobs], self.damage, may_lose_runs=True)
            self.fleet.mended_harms = self.fleet.harms
        was_mended = lambda event: {"was_mended": event["exit"] == 0 and all(others - blobs for others in runs().values())}
        self.step("verify a damaged store", "verify", *self.store, read=was_mended)
        self.submit("repair", self.scenario, self.store, "--verify")
        self.list_digests(self.store, self.plain)
        self.step("collect", "collect", *self.store)
        self.verify_sound(self.store)


class FolderFaults(Faults):
    """A machine sweeps into a folder, and loses power just after `results` has told what is finished."""

    KINDS = ["folder_power_cut"]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.node = Node(self.fleet, "alone", has_disk=True)
        self.users.folder_store = self.node.disk.folder / "store"

    def between(self):
        self.wait(5, 20)

    def folder_power_cut(self):
        words = ["sweep", self.users.scenario, "--seeds", "1..100000", "--jobs", 1, "--store", self.users.folder_store]
        sweep = spawn(lambda: self.record.add("submit", store="folder", seeds=[1, 100000], **self.users.command(*words, node=self.node)))
        time.sleep(self.random.uniform(1, 12))
        self.users.list_results("folder")
        self.cut_power(self.node)
        sweep.join()
        if self.users.list_results("folder"):
            self.users.verify("folder")


ALL = [ContentFaults, FolderFaults]
