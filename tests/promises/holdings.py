"""What a record shows of each copy of each run: when the ledger had it, and what the check itself did to it."""

import functools
import re
from bisect import bisect_right
from collections import defaultdict

FOREVER = float("inf")
# A shelf that is silent for so long is taken for dead.
DEAD_S = 30
# How long the witness waits for a keeper's answer.
READ_S = 2
# The beginning of a fork is held to the rules for a run, under this name and with its hash for a digest.
BEGINNING = "0 beginning"


class Holdings:
    """A run is its store, name and digest, and a name has the seed and any branches. A copy is named by its file, and is `seen` when the witness first read of it."""

    def __init__(self, of):
        self.of, self.copies, self.runs_in, self.results, self.continues = of, {}, {}, {}, {}
        self.deletions, self.losses, self.harms, self.copies_of = {}, defaultdict(list), defaultdict(list), defaultdict(list)
        self.dooms = {doom["store"]: doom["not_before"] for doom in of["doom"]}
        self.reads_began: dict[str, list[float]] = defaultdict(list)
        for event in sorted(of["facts"], key=lambda event: event["began"]):
            self.reads_began[event["store"]].append(event["began"])
        facts = [(event, fact) for event in of["facts"] for fact in event["facts"]]
        for place, (event, fact) in enumerate(facts):
            self.learn({**fact, "store": event["store"], "seen": event["began"], "began": event["began"], "place": place})
        for copy in self.copies.values():
            for run in self.runs_in.get(copy["blob"], []):
                self.copies_of[run].append(copy)
        for event in of["harm"]:
            for name in event["names"]:
                self.harms[name].append(event)
        self.mended = functools.cache(self.mended)
        self.long_absences = [away for away in of["away"] if away["ended"] - away["began"] > DEAD_S]
        self.beginnings = set(self.continues.values())
        # By store: each run that may have been left without a copy, with the times between which that can be so.
        self.struck: dict[str, list[tuple[float, float, tuple[str, str, str]]]] = defaultdict(list)
        for run, copies in self.copies_of.items():
            if (since := max(map(self.gone_at, copies[:2]))) < FOREVER:
                until = min((copy["seen"] for copy in copies if self.gone_at(copy) == FOREVER), default=FOREVER)
                self.struck[run[0]].append((since, until, run))

    def gone_at(self, copy: dict) -> float:
        """Returns when the copy's disk had been replaced."""
        return min((harm["ended"] for harm in self.harms.get(copy["name"], []) if harm["may_lose_runs"]), default=FOREVER)

    def learn(self, fact):
        if fact["fact"] == "copy":
            self.copies.setdefault(fact["copy"], {**fact, "name": f"{fact['blob']}.{fact['copy']}"})
        elif fact["fact"] == "blob":
            self.runs_in[fact["blob"]] = [(fact["store"], held["name"], held["digest"]) for held in fact["runs"]] or [(fact["store"], BEGINNING, fact["blob"])]
        elif fact["fact"] == "continues":
            self.continues[fact["blob"]] = fact["store"], BEGINNING, fact["beginning"]
        elif fact["fact"] == "result":
            self.results.setdefault((fact["store"], fact["name"], fact["digest"]), fact)
        elif fact["fact"] == "delete":
            self.deletions.setdefault(fact["copy"], fact)
        elif fact["fact"] == "lost":
            self.losses[fact["copy"]].append(fact)

    def was_harmed(self, name, before=FOREVER):
        return any(harm["began"] < before for harm in self.harms.get(name, []))

    def seen_by(self, store, event):
        """Returns when the witness had every fact of the store that was committed before `event` ended."""
        times = self.reads_began[store]
        later = bisect_right(times, event["ended"] + READ_S)
        return times[later] if later < len(times) else FOREVER

    def was_deleted(self, copy, event):
        """Whether the ledger may have ordered that before `event` ended, or the check had let its store go. A later order excuses nothing."""
        if self.dooms.get(copy["store"], FOREVER) < event["ended"]:
            return True
        return copy["copy"] in self.deletions and self.deletions[copy["copy"]]["seen"] <= self.seen_by(copy["store"], event)

    def mended(self, after):
        """Returns when the fleet was first found whole by a command that began after that time."""
        return min((event["ended"] for event in self.of["whole"] if event["began"] > after), default=FOREVER)

    def open_harms(self, copy, event):
        """Returns what the check had done to the copy, and the fleet may not have mended, while `event` lasted."""
        harms = [harm for harm in self.harms.get(copy["name"], []) if harm["began"] < event["ended"]]
        return [harm for harm in harms if event["began"] < self.mended(max(harm["ended"], copy["seen"]))]

    def is_dead(self, shelf, event):
        absences = [away for away in self.long_absences if away["node"] == shelf]
        return any(away["began"] + DEAD_S < event["ended"] and event["began"] < self.mended(away["ended"]) for away in absences)

    def beginnings_of(self, run):
        return {self.continues[copy["blob"]] for copy in self.copies_of.get(run, []) if copy["blob"] in self.continues}

    def may_be_lost(self, run, event):
        return any(self.may_have_no_copy(part, event) for part in (run, *self.beginnings_of(run)))

    def may_have_no_copy(self, run, event):
        """Whether the check had destroyed every copy of the run: on purpose, or before `fleet status` could know of it."""
        copies = self.copies_of.get(run, [])
        harms = [harm for copy in copies for harm in self.open_harms(copy, event)]
        last = max((harm["began"] for harm in harms), default=event["began"])
        copies = self.known(run, last)
        dead = [copy for copy in copies if self.is_dead(copy["shelf"], event)]
        is_allowed = len(dead) > 1 or any(harm["may_lose_runs"] or copies[0]["seen"] > harm["last_whole"] for harm in harms)
        return is_allowed and all(copy in dead or self.was_deleted(copy, event) or self.was_harmed(copy["name"], event["ended"]) for copy in copies)

    def explains(self, problem, event):
        """Whether a line of `verify` is about what the check did to a copy, and the fleet may not have mended."""
        if lost := re.match(r"seed (\d+)\S* is lost", problem):
            return any(self.may_be_lost(run, event) for run in self.copies_of if (run[0], run[1].split()[0]) == (event["store"], lost[1]))
        named = re.match(r"the (?:copy |blob \S+\.)([0-9a-f]{32}) ", problem)
        return bool(named and named[1] in self.copies and self.open_harms(self.copies[named[1]], event))

    def without_a_copy(self, event):
        """Returns the runs whose disks, or whose beginning's, had all been replaced when `event` began, and of which no new copy came before its end."""
        seen = self.seen_by(event["store"], event)

        def is_gone(copy):
            return self.gone_at(copy) < event["began"]

        def is_spare(copy):
            return self.deletions.get(copy["copy"], {"seen": FOREVER})["seen"] < event["began"]

        bare = [run for since, until, run in self.struck[event["store"]]
                if since < event["began"] and seen <= until and all(is_gone(copy) for copy in self.known(run, seen))]
        gone = {part for part in self.beginnings if part[0] == event["store"] and all(is_gone(copy) or is_spare(copy) for copy in self.known(part, seen))}
        return bare + [run for run in (self.results if gone else []) if set() < self.beginnings_of(run) <= gone]

    def known(self, run, when):
        """Returns the run's first two copies, which come with its result, and those that were seen by then."""
        return [copy for index, copy in enumerate(self.copies_of.get(run, [])) if index < 2 or copy["seen"] <= when]
