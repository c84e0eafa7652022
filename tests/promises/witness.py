"""Writes down Ceph's own view of the store, which it gets from Ceph's tool and its daemons' sockets."""

import json
import re
import shutil
import socket
import subprocess
import time


def ask(node, daemon, **request):
    try:
        with socket.socket(socket.AF_UNIX) as link:
            link.settimeout(0.5)
            link.connect(str(node.folder / f"{daemon}.asok"))
            link.sendall(json.dumps(request | {"format": "json"}).encode() + b"\0")
            with link.makefile("rb") as stream:
                answer = stream.read(int.from_bytes(stream.read(4), "big"))
    except OSError:
        return None
    try:
        return json.loads(answer)
    except ValueError:
        return {}


class Witness:
    def __init__(self, fleet, done):
        self.fleet, self.record, self.done = fleet, fleet.record, done
        self.folder, self.epochs, self.elections = fleet.folder / "witness", set(), {}
        self.folder.mkdir()
        for name in "ceph.conf", "keyring":
            shutil.copy(fleet.stores[0].folder / name, self.folder)
        self.groups = sorted({it["pg"] for node in fleet.stores for it in (ask(node, "osd", prefix="dump_pgstate_history") or {}).get("pgs", [])})

    def loops(self):
        return [self.compare_status, *(lambda rng, it=it: self.watch_monitor(it) for it in self.fleet.stores)]

    def lacking_copies(self, groups):
        """Those of `groups` that their primary calls unclean, each with the last map by which it was clean."""
        lacking = []
        for node in self.fleet.stores:
            for group in groups:
                if (answer := ask(node, "osd", prefix="query", pgid=group)) is None:
                    break
                if "state" in answer and "clean" not in answer["state"].split("+"):
                    lacking.append(f"{group} on {node.name}, last clean by map {answer['info']['history']['last_epoch_clean']}")
        return lacking

    def compare_status(self, rng):
        groups = rng.sample(self.groups, 5)
        before, began = self.lacking_copies(groups), time.time()
        (is_whole, said), ended = self.fleet.status(), time.time()
        self.record.add("status", is_whole=is_whole, said=said, before=before, after=self.lacking_copies(groups), began=began, ended=ended)
        self.done.wait(rng.uniform(0, 0.6))

    def read_maps(self, node, epochs, limit):
        """Asks for maps that some monitor has shown before, and for the newest."""
        began, commands = time.time(), "".join(f"osd dump {it}\n" for it in [*epochs, ""])
        line = ["timeout", "-sKILL", str(limit), "ceph", "-c", "ceph.conf", "-m", f"v2:{node.machine.address}:3300"]
        said = subprocess.run(line, cwd=self.folder, input=commands, capture_output=True, text=True)
        maps = dict(re.findall(r"\bepoch (\d+)\nfsid .*\ncreated .*\nmodified (.*)\n", said.stdout))
        denied = re.findall(r"no map for epoch (\d+)", said.stdout + said.stderr)
        if maps or denied:
            self.record.add("maps", node=node.name, maps=maps, denied=denied, began=began)
            self.epochs = self.epochs | set(map(int, maps))

    def watch_monitor(self, node):
        """After each election that it has voted in, and now and then."""
        counters = (ask(node, "mon", prefix="perf dump", logger="mon") or {}).get("mon", {})
        votes = counters.get("election_win", 0) + counters.get("election_lose", 0)
        known, when = self.elections.get(node, (0, 0))
        if votes and (votes != known or time.time() > when + 10):
            self.elections[node] = votes, time.time()
            self.read_maps(node, sorted(self.epochs)[-2:], limit=15)
        self.done.wait(0.5)

    def last_round(self):
        for node in self.fleet.stores:
            self.read_maps(node, sorted(self.epochs), limit=120)
