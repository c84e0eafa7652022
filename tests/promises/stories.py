"""What users and accidents do to whole stores, while the other faults go on. Each story has a store of its own."""

import itertools
import json
import time

import s3
from clients import url
from faults import Faults
from fleet import Node, spawn

SEEDS = range(1, 9)
SCENARIO = "{ general: { stop_time: 1 s }, hosts: { reader: { processes: [{ path: /bin/cat, args: /scenario/edition }] } } }"


class GivenUp(Exception):
    pass


class ContentFaults(Faults):
    """One store is emptied and used again for another edition of a file, is copied, and is damaged. Its worker runs on."""

    KINDS = ["content_reused", "content_copied", "content_damaged"]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.scenario, self.editions, self.plain = self.fleet.folder / "reused" / "scenario.yaml", itertools.count(), None
        self.scenario.parent.mkdir()
        self.scenario.write_text(SCENARIO)
        self.queue = ["--queue", self.fleet.queue]

    def run(self, kinds):
        try:
            if kinds:
                self.content_reused()
            super().run(kinds)
        except GivenUp:
            pass

    def insist(self, what, attempt):
        """Until it gives something. Once faults have stopped and the store is whole, it has three tries."""
        tries = 3
        while tries and not self.fleet.is_stuck:
            tries -= self.calm.is_set() and self.fleet.status()[0]
            if (answer := attempt()) is not None:
                return answer
            time.sleep(1)
        if not tries:
            self.record.add("stuck", what=what, said="it got no answer in three tries")
        raise GivenUp

    def step(self, step, *words, read=lambda event: {}):
        def attempt():
            event = self.users.command(*words, kill_after=60)
            is_answer = not event["killed"] and not (event["exit"] == 4 and "error: can't use the" in event["err"])
            self.record.add("step", step=step, is_answer=is_answer, **(read(event) if is_answer else {}), **event)
            return event if is_answer else None

        return self.insist(step, attempt)

    def through_a_gateway(self, ask):
        """It waits for the answer, since a request that was given up might take effect at any later time."""
        def attempt():
            for gateway in self.fleet.gateways:
                if gateway.request("GET", "reused/head.json")[0] in (200, 404):
                    return ask(s3.Gateway(gateway.address, gateway.variables, timeout=400))

        return self.insist("a request", attempt)

    def request(self, method, key, body=b""):
        answer = lambda status, body: (status, body) if status in (200, 204, 404) else None
        return self.through_a_gateway(lambda it: answer(*it.request(method, key, body=body)))

    def keys(self, store):
        return self.through_a_gateway(lambda it: it.list(f"{store}/"))

    def damage(self, store):
        """Every trace, so that it doesn't matter which copy of a run a reader takes."""
        for key in self.keys(store):
            if "/batches/" in key or "/seeds/" in key and not key.endswith(".json"):
                status, body = self.request("GET", key)
                if status == 200 and body:
                    body, place = bytearray(body), self.random.randrange(len(body))
                    body[place] ^= 1
                    self.request("PUT", key, bytes(body[:self.random.choice([place, len(body), len(body)])]))

    def sweep(self, step, *words):
        self.step(step, "sweep", self.scenario, "--seeds", f"1..{SEEDS[-1]}", "--store", url("reused"), *self.queue, *words)
        digests = lambda event: {str(it["seed"]): it["digest"] for it in map(json.loads, event["out"].splitlines())}
        self.step("list", "results", url("reused"), "--json", read=lambda event: {"digests": digests(event), "plain": self.plain})

    def content_reused(self):
        for key in self.keys("reused"):
            self.request("DELETE", key)
        self.scenario.with_name("edition").write_text(f"edition {next(self.editions)}\n")
        self.plain, folder = {}, self.scenario.parent.with_suffix(".run")
        for seed in SEEDS:
            self.users.command("run", self.scenario, "--seed", seed, "--workers", 1, "--out", folder)
            self.plain[str(seed)] = self.users.describe(folder)["digest"]
        self.sweep("sweep anew")

    def content_copied(self):
        copy = f"copy{next(self.editions)}"
        for key in self.keys("reused"):
            status, body = self.request("GET", key)
            if status == 200:
                self.request("PUT", key.replace("reused", copy, 1), body)
        self.step("verify a sound store", "verify", url(copy))
        self.damage(copy)
        self.step("verify a damaged store", "verify", url(copy), *self.queue)
        self.step("verify a sound store", "verify", url("reused"), *self.queue)

    def content_damaged(self):
        self.damage("reused")
        self.step("verify a damaged store", "verify", url("reused"), *self.random.choice([[], self.queue]))
        self.sweep("repair", "--verify")
        self.step("collect", "collect", url("reused"))
        self.step("verify a sound store", "verify", url("reused"))


class FolderFaults(Faults):
    """A machine sweeps into a folder, and loses power just after `results` has told what is finished."""

    KINDS = ["folder_power_cut"]

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.node = Node(self.fleet, "alone", has_disk=True)
        self.users.urls["folder"] = self.node.disk.folder / "store"

    def between(self):
        self.wait(5, 20)

    def folder_power_cut(self):
        words = ["sweep", self.users.scenario, "--seeds", "1..100000", "--jobs", 1, "--store", self.users.urls["folder"]]
        sweep = spawn(lambda: self.record.add("submit", store="folder", seeds=[1, 100000], **self.users.command(*words, node=self.node)))
        time.sleep(self.random.uniform(1, 12))
        self.users.list_results("folder")
        self.cut_power(self.node)
        sweep.join()
        if self.users.list_results("folder"):
            self.users.verify("folder", uses_workers=False)


ALL = [ContentFaults, FolderFaults]
