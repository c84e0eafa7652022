"""Stores are deleted, journals compacted and plans revoked, while the other faults go on."""

import contextlib
import itertools
import json
import re
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import wire
from clients import STORES
from commands import Event
from fleet import RECOVERY_S, Node, spawn
from stories import SCENARIO, ContentFaults, GivenUp

# A store's name, and the options that find its fleet.
Address = list[Any]

RETENTION_S = 10
# Every store's name matches one of these, unless the retention is to delete it.
KEPT = (*STORES, "detached", "edition*")
BALLAST_FACT_BYTES = 100_000
LEAST_BALLAST_BYTES = 4 << 20
# The first fact of a blob's head, which names its sweep, lies within so many bytes.
HEAD_BYTES = 512


class LifeFaults(ContentFaults):
    """Each deleted store has a twin with the same files, which is kept. The last round asks about all of them again."""

    # These break servers themselves. They happen once, so that they don't crowd out the servers' other faults.
    ONCE = ("life_old_disks", "life_compaction_power_cut")
    KINDS = ("life_deleted", "life_deleted_busy", "life_name_reused", "life_retention", "life_revoked", *ONCE)

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.editions = itertools.count(1_000_000)
        self.user, self.outcast = self.fleet.user, self.fleet.outcast
        self.kept: list[tuple[Address, dict[str, str]]] = []
        self.gone: list[Address] = []
        self.sweeps: list[bytes] = []
        self.blobs: set[str] = set()
        self.unshared_files: set[bytes] = set()
        self.callers: dict[str, wire.Caller] = {}

    def run(self, kinds: list[str]) -> None:
        spawn(self.knock_forever)
        with contextlib.suppress(GivenUp):
            while kinds and not self.calm.is_set():
                self.take_turn(kinds)
                kinds = [kind for kind in kinds if kind not in self.ONCE]

    def doom(self, store: Address, not_before: float = 0) -> bytes:
        """From now on the store may go. Returns its sweep."""
        runs = self.insist("the ledger", lambda: self.users.witness.blobs_of(store[0]))
        self.blobs.update(*runs.values())
        self.record.add("doom", store=store[0], not_before=max(not_before, time.time()))
        self.sweeps.append(self.users.witness.doom(store[0]))
        return self.sweeps[-1]

    def delete(self, store: Address) -> None:
        self.step("delete", "fleet", "delete", self.fleet.plan, store[0], "--cancel")

    def ask_deleted(self, store: Address) -> None:
        """Asks with the receipts of its submitter, and with none through one keeper."""
        narrow, out = self.users.address(store[0], self.random.choice(self.fleet.narrow_plans)), self.users.commands.new_path()

        def shown(event: Event) -> Event:
            return {"digests": [event["out"], self.users.describe(out)], "plain": ["", None]}

        self.step("ask a deleted store", "results", *store, "--json", "--all", node=self.user, read=shown)
        self.step("ask a deleted store", "results", *narrow, "--json", "--all", is_new=True, read=shown)
        self.step("ask a deleted store", "fetch", *store, "--seed", 1, "--out", out, node=self.user, read=shown)

    def ask_kept(self, store: Address, plain: dict[str, str]) -> None:
        out, seed = self.users.commands.new_path(), self.random.choice(sorted(plain))

        def fetched(_: Event) -> Event:
            return {"digests": (self.users.describe(out) or {}).get("digest"), "plain": plain[seed]}

        def is_sound(event: Event) -> bool:
            return not re.search("is missing|checksum", event["err"])

        self.list_digests(store, plain)
        self.step("fetch from a kept store", "fetch", *store, "--seed", seed, "--out", out, read=fetched, is_sound=is_sound)
        self.verify_sound(store)

    def list_stores(self) -> None:
        kept = sorted([*STORES, *(store[0] for store, _ in self.kept)])
        known = {*kept, *(store[0] for store in self.gone)}

        def listed(event: Event) -> Event:
            return {"digests": sorted(known & {json.loads(line)["name"] for line in event["out"].splitlines()}), "plain": kept}

        self.step("list the stores", "fleet", "stores", self.fleet.plan, "--json", read=listed)

    @contextlib.contextmanager
    def twins(self, doomed: Address) -> Iterator[Callable[[], None]]:
        """Fills the `doomed` store, which must be gone in the end. Gives what fills its twin."""
        (scenario, plain), kept = self.edition("twins"), self.new_store()
        self.submit("sweep anew", scenario, doomed, node=self.user)
        yield lambda: self.submit("sweep anew", scenario, kept)
        self.kept.append((kept, plain))
        self.gone.append(doomed)
        self.ask_deleted(doomed)
        self.list_stores()
        self.ask_kept(kept, plain)

    def life_deleted(self) -> None:
        """Its twin starts at about that moment, so it comes to need the files that the keepers are freeing."""
        with self.twins(store := self.new_store()) as fill_twin, ThreadPoolExecutor(1) as pool:
            self.doom(store)
            deletion = pool.submit(self.delete, store)
            time.sleep(self.random.uniform(0, 0.5))
            fill_twin()
            deletion.result()

    def life_deleted_busy(self) -> None:
        """Workers are storing its runs."""
        with self.twins(store := self.new_store()) as fill_twin:
            fill_twin()
            self.step("order more", "sweep", "--store", *store, "--seeds", "1..1000000", "--detach", node=self.user)
            self.wait(1, 3)
            self.step("delete under an order", "fleet", "delete", self.fleet.plan, store[0])
            self.doom(store)
            self.delete(store)

    def life_name_reused(self) -> None:
        """The first store's submitter comes back with her receipts, and must see only the second."""
        (scenario, _), store = self.edition("twins"), self.new_store()
        self.submit("sweep anew", scenario, store, node=self.user)
        self.doom(store)
        self.delete(store)
        self.unshared_files.add(scenario.with_name("edition").read_bytes())
        scenario, plain = self.edition("twins", self.random.choice([SCENARIO, SCENARIO.replace("1 s", "2 s")]))
        self.submit("sweep anew", scenario, store)
        self.list_digests(store, plain, node=self.user)
        self.kept.append((store, plain))

    def life_retention(self) -> None:
        began, store = time.time(), self.users.address(f"brief{next(self.editions)}")
        with self.twins(store) as fill_twin:
            fill_twin()
            self.doom(store, not_before=began + RETENTION_S)
            patterns = [f"--keep={pattern}" for pattern in KEPT]

            def set_and_wait() -> bool | None:
                """A restore of the keepers suspends the retention until it is set again."""
                self.step("set the retention", "fleet", "retention", self.fleet.plan, f"--delete-after={RETENTION_S}s", *patterns)
                return self.users.witness.wait_for_deletion(store[0], 6 * RETENTION_S)

            self.insist("the retention", set_and_wait)
            self.step("set the retention", "fleet", "retention", self.fleet.plan, "--off")

    @contextlib.contextmanager
    def compacting(self) -> Iterator[Address]:
        """Gives a store to delete, which makes up half of each journal. Its facts must then leave all of them."""
        with self.twins(store := self.new_store()) as fill_twin:
            fill_twin()
            with self.fleet.round:
                sweep, mark = self.doom(store), f"the ballast of {store[0]} "
                journals = {keeper.name: keeper.folder / "journal" for keeper in self.fleet.keepers}
                ballast_bytes = max(journal.stat().st_size for journal in journals.values()) + LEAST_BALLAST_BYTES
                for number in range(ballast_bytes // BALLAST_FACT_BYTES):
                    fact = wire.note(sweep, f"{mark}{number}".ljust(BALLAST_FACT_BYTES))
                    self.insist("the ballast", lambda fact=fact: self.fleet.owner.append(self.random.choice(self.fleet.keepers), fact) == 200 or None)

                def uncompacted() -> list[str]:
                    return [f"the journal of {name}" for name, journal in journals.items() if mark.encode() in journal.read_bytes()]

                self.record.add("ballast", journals=uncompacted())
                yield store
                self.fleet.demand_recovery()
                self.demand_none(uncompacted)

    def demand_none(self, remains: Callable[[], list[str]]) -> None:
        give_up = time.time() + RECOVERY_S
        while (found := remains()) and time.time() < give_up:
            time.sleep(1)
        self.record.add("remains", found=found[:20])

    def life_old_disks(self) -> None:
        """A keeper and a shelf come back with backups that have the store, and not its deletion."""
        with self.compacting() as store:
            nodes = [self.random.choice(self.fleet.keepers), self.random.choice(self.fleet.shelves)]
            for node in nodes:
                node.take_snapshot()
            self.delete(store)
            self.wait(3, 8)
            self.kill(*nodes)
            for node in nodes:
                self.start(node, "old")
            self.ask_deleted(store)

    def life_compaction_power_cut(self) -> None:
        """All keepers lose power just as the first has put its new journal in place."""
        with self.compacting() as store:

            def files() -> list[int]:
                return [(keeper.folder / "journal").stat().st_ino for keeper in self.fleet.keepers]

            before, give_up = files(), time.time() + 60
            self.delete(store)
            while files() == before and time.time() < give_up:
                time.sleep(0.002)
            self.record.add("stage", wanted="a compaction", met=files() != before)
            self.cut_power(*self.fleet.keepers)
            for keeper in self.fleet.keepers:
                self.start(keeper)

    def life_revoked(self) -> None:
        """A user is shut out, and a worker while it has jobs of the large sweeps."""
        user, group = f"user{next(self.editions)}", f"group{next(self.editions)}"
        self.fleet.plan_more(f"--users={user}", f"--worker-groups={group}")
        plans = {user: self.fleet.plans / f"user-{user}.json", group: self.fleet.plans / f"worker-{group}.json"}
        self.callers = self.callers | {name: wire.Caller(plan) for name, plan in plans.items()}
        with open(self.outcast.log, "a") as log:
            self.outcast.spawn([self.fleet.tidelock, "worker", "--fleet", plans[group], "--allow-checkers", "--jobs", 1], stdout=log, stderr=log)
        self.wait(2, 5)
        revocation = self.step("revoke", "fleet", "revoke", self.fleet.plans, user, group)
        self.record.add("revoked", names=[user, group], exit=revocation["exit"], said=revocation["err"])
        if revocation["exit"] == 0:
            self.step("use a revoked plan", "results", *self.users.address("whole", plans[user]), is_new=True)
        self.wait(2, 5)
        self.outcast.kill()

    def knock(self, name: str, node: Node) -> None:
        """Asks a server for something that isn't there, with that plan."""
        began, caller = time.time(), self.callers[name]
        if node in self.fleet.keepers:
            is_served = caller.read(node, bytes(32), timeout=2)[0] is not None
        else:
            is_served = caller.request(node, "GET", f"/blobs/00/{'0' * 64}.{'0' * 32}", timeout=2)[0] in (200, 404)
        self.record.add("knock", name=name, node=node.name, is_served=is_served, began=began)

    def knock_forever(self) -> None:
        for turn in itertools.count():
            if names := list(self.callers):
                for node in self.fleet.keepers + self.fleet.shelves:
                    self.knock(names[-1 if turn % 2 else turn // 2 % len(names)], node)
            if self.users.done.wait(0.3):
                return

    def remains(self) -> list[str]:
        """Names the traces of deleted stores that the shelves have, and the files that the keepers have for those alone."""
        found, of_sweeps = [], re.compile(b"|".join(map(re.escape, self.sweeps)))

        def head(path: Path) -> bytes:
            with contextlib.suppress(FileNotFoundError), open(path, "rb") as file:
                return file.read(HEAD_BYTES)
            return b""

        for shelf in self.fleet.shelves:
            names = [name for name in shelf.blobs() if name[:64] in self.blobs or of_sweeps.search(head(shelf.folder / "blobs" / name[:2] / name))]
            found += [f"{name} on {shelf.name}" for name in names]
        for keeper in self.fleet.keepers:
            found += [f"{path.name} on {keeper.name}" for path in (keeper.folder / "inputs").iterdir() if head(path) in self.unshared_files]
        return found

    def last_round(self) -> None:
        for name, node in itertools.product(self.callers, self.fleet.keepers + self.fleet.shelves):
            self.knock(name, node)
        if not self.sweeps:
            return
        # What a stalled worker writes long after a deletion waits for the daily listing, or for an audit.
        self.fleet.demand("audit")
        self.demand_none(self.remains)
        with contextlib.suppress(GivenUp):
            self.list_stores()
            for store in self.gone:
                self.ask_deleted(store)
            for store, plain in self.kept:
                self.ask_kept(store, plain)
