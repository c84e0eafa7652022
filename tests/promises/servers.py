"""What is done to keepers and shelves. Each round has a fault of each side by side, or one that must be alone.

No fault destroys every copy of anything, unless it says so. Facts and blobs are confirmed by two disks or more, so one may
be lost at any time. The next round begins only after `fleet status` has said that all is whole.
"""

import contextlib
import itertools
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from types import SimpleNamespace

from faults import Faults, SubmitterFaults, WorkerFaults
from fleet import HERE, RECOVERY_S, Server, send, spawn
from wire import ETCD_PORT, KEEPER_PORT

# "A stall of some seconds", on a machine that may be very busy.
WRITES_RESUME_S = 80
# By then a server has tried its disk.
DISK_TRIAL_S = 10
STAGES = ["opened the journal", "waiting for", "joining", "founding a cluster"]
SERVING = '"serving"'


class RoleFaults(Faults):
    """The kinds that keepers and shelves have in common. A kind's name is its role's and its method's."""

    def nodes(self):
        raise NotImplementedError

    def pick(self, count):
        return self.random.sample(self.nodes(), count)

    def strike(self, kind):
        self.record.add("episode", name=kind)
        getattr(self, kind.split("_", 1)[1])()

    def elected(self):
        standings = {self.fleet.owner.standing(keeper): keeper for keeper in self.fleet.keepers}
        return standings.get("elected") or self.fleet.keepers[0]

    def demand_progress(self, fault, keeper):
        """Twenty facts in a row must be confirmed through `keeper`, and twenty runs be finished."""
        began, facts, runs = time.time(), 0, self.fleet.finished_runs()

        def has_resumed():
            return facts >= 20 and (self.fleet.finished_runs() >= runs + 20 or self.calm.is_set())

        while not has_resumed() and time.time() < began + WRITES_RESUME_S:
            if facts < 20 and self.users.probe.append(keeper):
                facts += 1
            else:
                facts = facts if facts >= 20 else 0
                time.sleep(0.2)
        counts = f"{facts} facts in a row, and {self.fleet.finished_runs() - runs} runs"
        self.record.add("goes on", fault=fault, has_resumed=has_resumed(), counts=counts, said=self.fleet.status()[1], began=began)

    def another_keeper(self, *nodes):
        return self.random.choice([keeper for keeper in self.fleet.keepers if keeper not in nodes])

    @contextlib.contextmanager
    def pausing(self, nodes):
        self.note("pause all", *nodes)
        with contextlib.ExitStack() as pauses:
            for node in nodes:
                pauses.enter_context(node.paused())
            yield pauses

    def restart(self, disk="same"):
        (node,) = self.pick(1)
        if disk == "old":
            node.take_snapshot()
            self.wait(3, 6)
        self.kill(node)
        self.wait(0, self.random.choice([0, 14]))
        self.start(node, disk)

    def old_disk(self):
        self.restart("old")

    def empty_disk(self):
        self.restart("empty")

    def stall(self):
        self.pause(*self.pick(1), 5, 25)

    def daemon(self):
        (node,) = self.pick(1)
        self.pause(node, 5, 15, self.random.choice([self.DAEMON, "tidelock"]))
        self.note(f"kill {self.DAEMON}", node)
        send(node.members(self.DAEMON), signal.SIGKILL)
        self.wait(2, 2)

    def two_down(self):
        nodes = self.pick(2)
        for node in nodes:
            self.kill(node)
            self.wait(0, 12)
        for node in self.random.sample(nodes, 2):
            self.start(node)
            self.wait(0, 5)

    def all_down(self):
        nodes, disk = self.pick(len(self.nodes())), self.random.choice(["old", "empty"])
        if disk == "old":
            nodes[0].take_snapshot()
            self.wait(3, 6)
        self.kill(*nodes)
        for node in nodes:
            self.start(node, disk if node is nodes[0] else "same")
            self.wait(0, 3)

    def stale_disks(self, nodes):
        disks = [self.random.choice(["old", "empty"]) for _ in nodes]
        for node in itertools.compress(nodes, [disk == "old" for disk in disks]):
            node.take_snapshot()
        self.wait(3, 5)
        return disks

    def power_cut(self):
        self.cut_power(*(nodes := self.pick(self.random.choice([1, 2]))))
        for node in nodes:
            self.wait(0, 5)
            self.start(node)

    def hung_disk(self):
        self.note("hang the disk", node := self.pick(1)[0])
        with node.disk.hung():
            self.demand_progress(f"the disk of {node.name} hangs", self.another_keeper(node))
            self.wait(0, 10)

    def long_outage(self):
        """Longer than any client's patience."""
        with self.pausing(self.pick(self.random.choice([2, len(self.nodes())]))):
            self.wait(200, 220)

    def keeping_clients_out(self):
        """Meanwhile, no client reaches a keeper but from the operator's machine."""
        others = [client.machine for client in [*self.clients(), self.fleet.user, self.fleet.outcast]] + [SimpleNamespace(address=HERE)]
        return self.fleet.network.filtering(list(itertools.product(others, [keeper.machine for keeper in self.fleet.keepers])), "-j DROP")


class KeeperFaults(RoleFaults):
    DAEMON = "etcd"
    KINDS = (
        "restart old_disk empty_disk torn_disk rot stall cut_off bridge daemon two_down all_down all_etcd_lost lost_while_detached "
        "cut_during_return stall_at_gate wake_at_gate fail_after_return power_cut power_cut_of_all"
    )
    ALONE = "two_disks replace_on_status one_link one_link_for_etcd one_link_for_peers cut_from_clients hung_disk full_disk skipped"
    ALONE += " dead_disk given_up skipped_beside_backup"

    def nodes(self):
        return self.fleet.keepers

    def pick(self, count):
        """Half of the time the first is the elected one."""
        nodes = super().pick(len(self.nodes()))
        if self.random.random() < 0.5:
            nodes.insert(0, nodes.pop(nodes.index(self.elected())))
        return nodes[:count]

    def wait_for_stage(self, nodes, stage, lateness=3):
        give_up = time.time() + 40
        while time.time() < give_up and not any(text in node.said() for node in nodes for text in (stage, SERVING)):
            time.sleep(0.02)
        self.record.add("stage", wanted=stage, met=any(stage in node.said().strip().split("\n")[-1] for node in nodes))
        self.wait(0, self.random.choice([0, lateness / 6, lateness]))

    def cut_off(self):
        self.cut(self.pick(1), self.nodes() + self.random.choice([[], self.clients() + self.fleet.shelves]), 8, 25)

    def bridge(self):
        one, other = self.pick(2)
        self.cut([one], [other], 10, 20, "both ways")

    @contextlib.contextmanager
    def damaged(self, node, damage):
        """Damages the journal and an input. Nothing tells when the input is mended, so it is put back in the end."""
        path = self.random.choice(sorted((node.folder / "inputs").iterdir()))
        sound = path.read_bytes()
        damage(node.folder / "journal")
        damage(path)
        yield
        self.wait(5, 15)
        self.kill(node)
        path.write_bytes(sound)
        self.start(node)

    def torn_disk(self):
        self.kill(node := self.pick(1)[0])
        with self.damaged(node, self.tear):
            self.note("start with torn disk", node)
            node.start()
            self.wait_for_stage([node], SERVING)

    def rot(self):
        self.note("rot", node := self.pick(1)[0])
        with self.damaged(node, self.flip):
            self.wait(5, 10)

    def lose_two_disks(self, nodes, disks, wake=lambda: None):
        """Both go at once, the moment that `fleet status` says that all is whole. That covers only the facts that were confirmed
        before, so no other client is told any meanwhile."""
        give_up = time.time() + RECOVERY_S
        while time.time() < give_up:
            with self.keeping_clients_out():
                wake()
                retry = time.time() + 40
                while time.time() < retry:
                    if self.users.command("fleet", "status", self.fleet.plan, node=self.fleet.operator)["exit"] == 0:
                        self.kill(*nodes)
                        for node, disk in zip(nodes, disks, strict=True):
                            self.start(node, disk)
                        return
            time.sleep(10)
        self.record.add("stuck", what="the fleet", said=self.fleet.status()[1])

    def two_disks(self):
        self.lose_two_disks(nodes := self.pick(2), self.stale_disks(nodes))

    def replace_on_status(self):
        sleeper, *others = self.pick(3)
        with self.pausing([sleeper]) as sleep:
            self.demand_progress(f"{sleeper.name} is paused", others[0])
            self.wait(3, 5)
            self.lose_two_disks(others, ["empty", "empty"], wake=sleep.close)

    def all_etcd_lost(self, disk=None):
        """Every keeper keeps its journal, and has an old folder of etcd's, or none."""
        nodes, disk = self.pick(len(self.nodes())), disk or self.random.choice(["old", "empty"])
        for node in nodes if disk == "old" else []:
            node.take_snapshot()
            self.wait(2, 4)
        self.kill(*nodes)
        self.wait(0, self.random.choice([2, 20]))
        for node in nodes:
            shutil.rmtree(node.folder / "etcd", ignore_errors=True)
            if disk == "old":
                (node.snapshot_folder / "etcd").rename(node.folder / "etcd")
            self.note(f"start with {disk} etcd", node)
            node.start()
            self.wait(0, 3)

    def lost_while_detached(self):
        self.users.detach(200)
        while not self.users.detached and not self.calm.wait(1):
            self.users.detach(200)
        self.all_etcd_lost("empty")

    def return_two_stale_nodes(self):
        """One has missed writes and one has forgotten them. Returns those two, and a node that has the writes."""
        lagging, rolled_back, fresh = self.pick(3)
        rolled_back.take_snapshot()
        self.kill(lagging)
        self.wait(14, 18)
        self.kill(rolled_back)
        self.start(rolled_back, "old")
        self.start(lagging)
        return [lagging, rolled_back], fresh

    def cut_during_return(self):
        stale, fresh = self.return_two_stale_nodes()
        self.wait_for_stage(stale, self.random.choice(STAGES), lateness=1)
        for nodes in [fresh], stale, [fresh]:
            self.cut(nodes, self.nodes(), 9, 16, self.random.choice(["both ways", "both ways", "inward", "outward"]))

    def stall_at_gate(self):
        stale, fresh = self.return_two_stale_nodes()
        self.wait_for_stage(stale, self.random.choice(STAGES), lateness=1)
        self.pause(self.random.choice([fresh, fresh, *stale]), 6, 14, self.random.choice([None, "tidelock", "etcd"]))
        self.cut([fresh], self.nodes(), 9, 14, "both ways")

    def wake_at_gate(self):
        """A node with an old disk starts just as a minority wakes from a pause, and the other nodes stall."""
        rolled_back, *others = self.pick(len(self.nodes()))
        sleepers, fresh = others[: len(others) // 2], others[len(others) // 2 :]
        rolled_back.take_snapshot()
        with self.pausing(sleepers) as sleep:
            self.wait(14, 20)
            self.kill(rolled_back)
            self.start(rolled_back, "old")
            self.wait_for_stage([rolled_back], "opened the journal", lateness=0)
            time.sleep(0.3)
            with self.pausing(fresh):
                sleep.close()
                self.wait(8, 30)

    def fail_after_return(self):
        """A node that the others have gone on without is joining them. Then one of those fails."""
        (returning, other), disk = self.pick(2), self.random.choice(["old", "empty"])
        if disk == "old":
            returning.take_snapshot()
        self.kill(returning)
        self.wait(12, 15)
        self.start(returning, disk)
        self.wait_for_stage([returning], "joining")
        if self.random.random() < 0.5:
            return self.cut([other], self.nodes(), 10, 20, "both ways")
        self.kill(other)
        self.wait(5, 15)
        self.start(other)

    def power_cut_of_all(self):
        """Just after a fact was confirmed, and again while they return."""
        self.users.probe.append(*self.pick(1))
        for stage in self.random.choice(STAGES), None:
            self.cut_power(*self.nodes())
            for node in self.nodes():
                self.start(node)
            if stage:
                self.wait_for_stage(self.nodes(), stage)

    def one_link(self, port=None):
        one, other, third = self.pick(3)
        pairs = [(one.machine, other.machine), (other.machine, one.machine)][: 2 if port else self.random.choice([1, 2])]
        self.note("cut one link" + f" to port {port}" * bool(port), one, other)
        with self.fleet.network.filtering(pairs, f"-p tcp --dport {port} " * bool(port) + "-j DROP"):
            time.sleep(10)
            self.demand_progress(f"the link from {one.name} to {other.name} is cut for {port or 'all'}", third)

    def one_link_for_etcd(self):
        self.one_link(ETCD_PORT)

    def one_link_for_peers(self):
        self.one_link(KEEPER_PORT)

    def cut_from_clients(self):
        """The elected keeper still reaches its peers, so it stays elected."""
        self.note("cut from clients", node := self.elected())
        with self.fleet.network.filtering([(client.machine, node.machine) for client in self.clients()], "-j DROP"):
            time.sleep(10)
            self.demand_progress(f"no client reaches {node.name}, which is elected", self.another_keeper(node))

    def full_disk(self):
        """First one, which is also restarted as it is, and then all."""
        node, *others = self.pick(len(self.nodes()))
        with contextlib.ExitStack() as fillers:
            self.note("fill", node)
            fillers.enter_context(node.disk.full())
            self.wait(5, 10)
            self.demand_progress(f"the disk of {node.name} is full", others[0])
            self.kill(node)
            self.start(node)
            self.wait(3, 6)
            self.note("fill", *others)
            for other in others:
                fillers.enter_context(other.disk.full())
            time.sleep(self.random.uniform(10, 15))
            (is_whole, said), rows = self.fleet.status(), self.users.list_results("whole", kill_after=90)
            said_so = "full" in said.replace("in full", "") or "No space" in said
            self.record.add("full", role="keepers", is_whole=is_whole, said=said, said_so=said_so, can_read=rows is not None)

    @contextlib.contextmanager
    def skipping(self, disks: str = "same") -> Iterator[tuple[Server, Server, Callable[[], None]]]:
        """All stop, and one stays dead. Gives that one, the one that is told to go on without it, and what asks a reader, who must name it."""
        dead, told, *others = self.pick(len(self.nodes()))
        began, answer = time.time(), {}
        self.kill(*self.nodes())
        for node in [told, *others] if disks == "old" else []:
            node.take_snapshot()
            node.lose_disk(disks)
        self.note(f"start without {dead.name}", told)
        told.start("--without", dead.name)
        for node in others:
            self.start(node)
        self.demand_progress(f"{dead.name} is skipped", told)
        yield dead, told, lambda: answer.update(self.users.command("results", *self.users.address("whole")))
        self.fleet.demand_recovery()
        self.record.add("skipped", node=dead.name, exit=answer["exit"], said=answer["err"], began=began)
        self.kill(told)
        self.start(told)

    def skipped(self):
        """The others go on without it, as the documents say, until it returns."""
        with self.skipping() as (dead, _, ask):
            ask()
            self.start(dead)

    def dead_disk(self) -> None:
        """Every call to its disk fails, while it runs on."""
        self.note("kill the disk", node := self.pick(1)[0])
        node.disk.cut_power()
        time.sleep(DISK_TRIAL_S)
        began = time.time()
        self.demand_progress(f"the disk of {node.name} is dead", self.another_keeper(node))
        self.record.add("away", node=node.name, began=began)
        self.kill(node)
        node.disk.restore_power()
        self.start(node)

    def give_up(self, told: Server, dead: Server) -> None:
        self.kill(told)
        self.note(f"start, and give up {dead.name}", told)
        told.start("--give-up", dead.name)
        self.demand_progress(f"{dead.name} is given up", told)

    def given_up(self) -> None:
        """One is skipped, and its disk is lost. The fleet must go on when that is given up, before it has been replaced."""
        with self.skipping() as (dead, told, ask):
            ask()
            self.give_up(told, dead)
            self.start(dead, "empty")

    def skipped_beside_backup(self) -> None:
        """The others go on from backups, so the return of the skipped one proves nothing, and it must still be named."""
        with self.skipping("old") as (dead, told, ask):
            self.start(dead)
            self.demand_progress(f"{dead.name} has returned", dead)
            ask()
            self.give_up(told, dead)


class ShelfFaults(RoleFaults):
    KINDS = "restart old_disk empty_disk torn_disk rot stall cut_off bridge daemon two_down two_disks all_down power_cut power_cut_of_all retired"
    ALONE = "power_cut_after_restore fail_after_return replace_on_status one_link hung_disk full_disk lost"

    def nodes(self):
        return self.fleet.shelves

    def daemon(self):
        """A shelf is one process, which is paused and then killed."""
        self.pause(node := self.pick(1)[0], 5, 15)
        self.kill(node)
        self.start(node)

    def cut_off(self):
        self.cut(self.pick(1), self.fleet.keepers + self.clients(), 8, 20)

    def bridge(self):
        """Either the keepers can reach it or the workers, but not both."""
        self.cut(self.pick(1), self.random.choice([self.fleet.keepers, self.clients()]), 10, 40, "both ways")

    def damage_some(self, node, damage):
        names = sorted(node.blobs())
        node.damage(self.random.sample(names, min(len(names), 100)), damage)

    def torn_disk(self):
        self.kill(node := self.pick(1)[0])
        self.damage_some(node, self.tear)
        self.note("start with torn disk", node)
        node.start()

    def rot(self):
        self.note("rot", node := self.pick(1)[0])
        self.damage_some(node, self.flip)
        self.wait(5, 10)

    def two_disks(self):
        """This destroys every copy of some runs, which must be shown as lost and made again."""
        disks = self.stale_disks(nodes := self.pick(2))
        self.kill(*nodes)
        for node, disk in zip(nodes, disks, strict=True):
            self.start(node, disk, may_lose_runs=True)

    def power_cut_of_all(self):
        for _ in range(2):
            self.cut_power(*self.nodes())
            for node in self.nodes():
                self.start(node)
            self.wait(0, 3)

    def power_cut_after_restore(self):
        """Nobody has synced the backup's files, and `fleet status` has counted them."""
        (node,) = self.pick(1)
        node.take_snapshot()
        self.kill(node)
        self.start(node, "old")
        self.fleet.wait_until_whole(RECOVERY_S, steady=0)
        self.cut_power(node)
        self.start(node)

    def fail_after_return(self):
        """The keeper that audits dies while it restores an empty shelf."""
        self.empty_disk()
        self.wait(0.5, 4)
        self.kill(keeper := self.elected())
        self.wait(0, 10)
        self.start(keeper)

    def replace_on_status(self):
        """Each disk is emptied the moment that `fleet status` says that the one before has been restored."""
        sleeper, *others = self.pick(3)
        with self.pausing([sleeper]):
            self.demand_progress(f"{sleeper.name} is paused", self.another_keeper())
            self.wait(3, 5)
        is_whole = self.fleet.wait_until_whole(RECOVERY_S, steady=0)
        for node in others:
            if is_whole:
                self.kill(node)
                self.start(node, "empty")
                is_whole = self.fleet.wait_until_whole(RECOVERY_S, steady=0)

    def one_link(self):
        (node,), keeper = self.pick(1), self.elected()
        self.note("cut one link", node, keeper)
        with self.fleet.network.filtering([(node.machine, keeper.machine), (keeper.machine, node.machine)], "-j DROP"):
            time.sleep(10)
            self.demand_progress(f"the link from {keeper.name} to {node.name} is cut", keeper)

    def full_disk(self):
        """Fills the disks, reads, and restarts a shelf as it is. Then makes room, as the documents say."""
        self.note("fill", *self.nodes())
        with contextlib.ExitStack() as fillers:
            for node in self.nodes():
                fillers.enter_context(node.disk.full())
            time.sleep(self.random.uniform(10, 15))
            self.read_while_full()
            self.kill(node := self.pick(1)[0])
            self.start(node)
            give_up = time.time() + WRITES_RESUME_S
            while "silent" in self.fleet.status()[1] and time.time() < give_up:
                time.sleep(0.5)
            self.read_while_full()

    def read_while_full(self):
        (is_whole, said), rows = self.fleet.status(), self.users.list_results("whole", kill_after=90)
        finished = [name for name, row in (rows or {}).items() if row["state"] == "finished"]
        can_read = rows is not None and all(self.users.fetch("whole", name, "", kill_after=90) for name in finished[-5:])
        said_so = said.count("full, so") == len(self.nodes())
        self.record.add("full", role="shelves", is_whole=is_whole, said=said, said_so=said_so, can_read=can_read)

    def replace(self, node):
        """Adds a shelf, and retires `node`."""
        self.start(self.fleet.add_shelf())
        self.note("retire", node)
        self.fleet.demand("retire", node.name)

    def retired(self):
        self.replace(node := self.pick(1)[0])
        self.kill(node)
        node.lose_disk("empty")
        self.fleet.remove_shelf(node)

    def lost(self):
        """Its machine is gone for good. Its blobs must be copied elsewhere before anybody has retired it."""
        self.kill(node := self.pick(1)[0])
        node.lose_disk("empty")
        self.fleet.remove_shelf(node)
        self.demand_progress(f"{node.name} is gone", self.another_keeper())
        give_up = time.time() + RECOVERY_S
        while short := self.users.witness.short_runs():
            if time.time() > give_up:
                self.record.add("stuck", what=f"the copying of {node.name}'s blobs", said=f"{len(short)} runs lack a copy: {short[:3]}")
                break
            time.sleep(2)
        self.record.add("away", node=node.name, began=node.dead_since)
        self.replace(node)


class FleetFaults(RoleFaults):
    KINDS, ALONE = "", "power_cut_of_all"
    # The faults that strike during a rollback. None destroys a receipt.
    DISTURBANCES = (
        (WorkerFaults, ("worker_kill", "worker_pause", "worker_cut")),
        (SubmitterFaults, ("submitter_kill", "submitter_pause", "submitter_cut")),
    )

    def nodes(self):
        return self.fleet.keepers + self.fleet.shelves

    def power_cut_of_all(self):
        """Just after `results` has told what is finished."""
        self.users.list_results("whole")
        self.cut_power(*self.nodes())
        for node in self.pick(len(self.nodes())):
            self.start(node)
            self.wait(0, 2)

    def rollback(self):
        """Every keeper and every shelf is restored from a backup."""
        began = time.time()
        for node in self.nodes():
            node.take_snapshot()
        self.go_back(self.nodes(), "old", began)

    def ledger_emptied(self):
        self.go_back(self.fleet.keepers, "empty", 0)

    def disturb(self, group, kinds):
        breaker = group(self.users, self.random.random(), self.calm)
        for kind in breaker.random.sample(kinds, 2):
            getattr(breaker, kind)()

    def go_back(self, nodes, disk, lost_since):
        """One client was told more. It is the first to reach the keepers again, so it must name the rollback, and mend it."""
        teller, runs = self.fleet.operator, self.fleet.finished_runs()
        while self.fleet.finished_runs() < runs + 100 and not self.calm.wait(0.5):
            pass
        told = self.users.ask_results("whole", node=teller, kill_after=90)[1] or {}
        began, others = time.time(), [spawn(self.disturb, group, kinds) for group, kinds in self.DISTURBANCES]
        with self.keeping_clients_out():
            self.kill(*nodes)
            for node in nodes:
                self.start(node, disk, may_lose_runs=True)
            event, rows = self.users.ask_results("whole", node=teller, kill_after=90)
            self.users.witness.forget()
        kept = {name: row["digest"] for name, row in (rows or {}).items()}
        lacking = [name for name, row in told.items() if row["state"] == "finished" and kept.get(name) != row["digest"]]
        for thread in others:
            thread.join()
        # Workers offer their receipts as soon as they reach a keeper again.
        time.sleep(15)
        # Receipts don't hold the files that guests read. A submitter that starts with the scenario restores those.
        self.kill(*self.users.main_submitters.values())
        self.fleet.demand_recovery()
        self.record.add("rollback", lost_since=lost_since, is_named=event["has_gone_back"], lacking=lacking, said=event["err"], began=began)


class ServerFaults(Faults):
    # These happen once, before any other fault, so that every client still has its receipts.
    FIRST = ("fleet_rollback", "fleet_ledger_emptied")
    ROLES = (("keeper", KeeperFaults), ("shelf", ShelfFaults), ("fleet", FleetFaults))
    ALONE = tuple(f"{role}_{kind}" for role, group in ROLES for kind in group.ALONE.split())
    KINDS = FIRST + ALONE + tuple(f"{role}_{kind}" for role, group in ROLES for kind in group.KINDS.split())
    # Test an outage that outlasts clients' patience. Off because each takes over 200 s. Name them in
    # --only after a change to how workers wait for servers. Gain not measured:
    # journal/promise-checks.md says when they were run.
    ON_REQUEST = ("keeper_long_outage", "shelf_long_outage")

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.roles = {role: group(*arguments) for role, group in self.ROLES}

    def strike(self, kind):
        self.roles[kind.split("_")[0]].strike(kind)

    def begin(self, kinds):
        for kind in (kind for kind in self.FIRST if kind in kinds):
            self.strike(kind)
        # From now on, a receipt that the ledger lacks shows a loss.
        if set(kinds) & set(self.FIRST):
            self.fleet.delete_receipts()

    def rounds(self, kinds):
        kinds = self.random.sample(kinds, len(kinds))
        paired = ([kind for kind in kinds if kind.startswith(role) and kind not in self.ALONE] for role in ("keeper", "shelf"))
        rounds = [list(filter(None, pair)) for pair in itertools.zip_longest(*paired)] + [[kind] for kind in kinds if kind in self.ALONE]
        return self.random.sample(rounds, len(rounds))

    def run(self, kinds):
        kinds = [kind for kind in kinds if kind not in self.FIRST]
        while kinds and not self.calm.is_set():
            for together in self.rounds(kinds):
                with self.fleet.round:
                    for thread in [spawn(self.strike, kind) for kind in together if not self.calm.is_set()]:
                        thread.join()
                    if not self.fleet.demand_recovery():
                        self.calm.set()
                self.wait(0.1, 0.1)
            self.has_met_every_kind = True
            self.wait(1, 1)
