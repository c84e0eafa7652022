#!/usr/bin/env python3
"""Do a fleet's finished seeds grow in proportion to its workers, while machines die?

    scale.py local 100 1000                     both sizes as processes on this machine, as root
    scale.py count PLAN STORE --between 1799000000 1799000300 --living 90 --dead dead.txt > 100.json
    scale.py read-back PLAN STORE results.json --share 7 100     on each of 100 machines, with its own number from 0
    scale.py compare 100.json 1000.json

`local` submits a sweep, or a hunt with --hunt, and lets it warm up. It then counts for --seconds. A third of the way
through, it kills the elected keeper, a shelf and a tenth of the workers. In the end it reads every stored byte back,
and makes a sample of the runs again.

On real machines, do the same with their own tools. `count` then counts the runs of the workers that lived, between two
Unix times. One machine can't read all that a thousand have stored, so each fetches a share of the runs that
`tidelock results --json` has listed. That checks every byte by its hash.

A run counts by the share of its time that lies within those seconds, so waves of results don't matter. The machines'
clocks must agree. `compare` exits with 0 if each living worker of the larger fleet makes at least
90% of what one of the smaller does.
"""

import argparse
import contextlib
import ctypes
import json
import os
import random
import resource
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

TARGET = 0.9
DYING_SHARE = 0.1
PR_SET_THP_DISABLE = 41


@dataclass
class Measurement:
    living_workers: int
    seeds_an_hour: float
    # The share of their time that went into runs which became results. It doesn't depend on the machines' speed.
    busy: float
    # From the end of the submitter's own run until 95% of them have begun one. None if they never have.
    all_busy_after_s: float | None
    run_s: float


@dataclass
class Fleet:
    tidelock: str
    plan: str

    def ask(self, *words: str, check: bool = True) -> str:
        return subprocess.run([self.tidelock, *words], stdout=subprocess.PIPE, text=True, check=check).stdout

    def status(self) -> Any:
        return json.loads(self.ask("fleet", "status", self.plan, "--json", check=False))

    def workers(self) -> int:
        return int((self.status()["work"] or {"workers": 0})["workers"])

    def elected(self) -> str:
        return str(next(keeper["name"] for keeper in self.status()["keepers"] if keeper.get("standing") == "elected"))

    def elections(self) -> dict[str, int]:
        return {keeper["name"]: keeper["elections"] for keeper in self.status()["keepers"] if "elections" in keeper}

    def finished(self, store: str) -> list[Any]:
        rows = map(json.loads, self.ask("results", store, "--fleet", self.plan, "--json", check=False).splitlines())
        return [row for row in rows if row["state"] == "finished"]


def wait_for(what: str, condition: Callable[[], object], seconds: float = 600) -> None:
    give_up = time.time() + seconds
    while not condition():
        if time.time() > give_up:
            sys.exit(f"gave up waiting for {what}")
        time.sleep(1)


def measure(fleet: Fleet, scenario: str, workers: int, options: Any, strike: Callable[[str], set[str]]) -> Measurement:
    wait_for(f"{workers} workers", lambda: fleet.workers() >= workers)
    command, elections = "hunt" if options.hunt else "sweep", fleet.elections()
    store = f"scale-{command}-{workers}-{int(time.time())}"
    budget = ["--core-time", "100y", "--keep-going"] if options.hunt else ["--seeds", "1..1000000"]
    words = [command, scenario, "--fleet", fleet.plan, "--store", store, "--end-with-submitter", "--jobs", "1", *budget]
    with subprocess.Popen([fleet.tidelock, *words]) as submitter:
        try:
            wait_for("the order", lambda: store in json.dumps(fleet.status()["work"]))
            time.sleep(options.warm_up)
            began = time.time()
            time.sleep(options.seconds / 3)
            elected = fleet.elected()
            dead = strike(elected)
            time.sleep(max(0, began + options.seconds - time.time()))
            ended = time.time()
            # The runs that are under way count in part, once they have finished.
            time.sleep(options.warm_up)
            if submitter.poll() is not None:
                sys.exit("the submitter has ended early")
        finally:
            submitter.terminate()
    fleet.ask("sweep", "--fleet", fleet.plan, "--store", store, "--cancel")
    elected_since = sum(count - elections[name] for name, count in fleet.elections().items() if name != elected)
    wait_for("the copies", lambda: (fleet.status()["audit"] or {}).get("short_blobs") == 0)
    rows = fleet.finished(store)
    fleet.ask("verify", store, "--fleet", fleet.plan)
    sample = random.sample(rows, min(options.sample, len(rows)))
    compare_with_plain_runs(fleet, scenario, sample, options.hunt)
    print(f"{elected_since} elections, and {len(sample)} runs compared")
    return count(rows, began, ended, workers - len(dead), dead)


def count(rows: list[Any], began: float, ended: float, living: int, dead: set[str]) -> Measurement:
    first_end = min(row["finished_ms"] for row in rows) / 1000
    rows = [row for row in rows if row["worker"].split("/")[0] not in dead]
    spans = [(row["started_ms"] / 1000, row["finished_ms"] / 1000) for row in rows]
    within = [max(0, min(end, ended) - max(start, began)) for start, end in spans]
    runs = sum(part / max(end - start, 0.001) for part, (start, end) in zip(within, spans, strict=True))
    first_starts: dict[str, float] = {}
    for row in sorted(rows, key=lambda row: row["started_ms"]):
        first_starts.setdefault(row["worker"], row["started_ms"] / 1000)
    starts, most = sorted(first_starts.values())[1:], int(0.95 * living)
    return Measurement(
        living_workers=living,
        seeds_an_hour=round(3600 * runs / (ended - began)),
        busy=round(sum(within) / (living * (ended - began)), 3),
        all_busy_after_s=round(starts[most] - first_end, 1) if most < len(starts) else None,
        run_s=round(sum(end - start for start, end in spans) / len(spans), 1),
    )


def read_back(fleet: Fleet, store: str, results: Path, share: int, shares: int) -> None:
    rows = [json.loads(line) for line in results.read_text().splitlines()[share::shares]]
    for row in rows:
        with tempfile.TemporaryDirectory() as folder:
            fleet.ask("fetch", store, "--fleet", fleet.plan, "--seed", str(row["seed"]), "--out", f"{folder}/run")
            if json.loads(Path(f"{folder}/run/manifest.json").read_text())["digest"] != row["digest"]:
                sys.exit(f"seed {row['seed']} was stored with another digest than its result's")
    print(f"{len(rows)} runs read back")


def compare_with_plain_runs(fleet: Fleet, scenario: str, rows: list[Any], has_chaos: bool) -> None:
    def start(folder: str, seed: int) -> subprocess.Popen[bytes]:
        words = ["run", scenario, "--seed", str(seed), "--out", f"{folder}/{seed}", *["--chaos"] * has_chaos]
        return subprocess.Popen([fleet.tidelock, *words], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    with tempfile.TemporaryDirectory() as folder:
        for row, run in [(row, start(folder, row["seed"])) for row in rows]:
            run.wait()
            if json.loads(Path(f"{folder}/{row['seed']}/manifest.json").read_text())["digest"] != row["digest"]:
                sys.exit(f"seed {row['seed']} has another digest in a plain run")


def compare(small: Measurement, large: Measurement) -> int:
    share = (large.seeds_an_hour / large.living_workers) / (small.seeds_an_hour / small.living_workers)
    print(f"from {small.living_workers} to {large.living_workers} living workers: {share:.0%} of proportion")
    return 0 if share >= TARGET else 1


class Machines:
    """Processes that each play a machine, with a host name and a home of its own."""

    def __init__(self, tidelock: str, folder: Path) -> None:
        self.tidelock, self.folder = tidelock, folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str, host: str, *words: str) -> None:
        home = self.folder / name
        home.mkdir()
        # A real server has processors of its own.
        program = ["nice", "-n", "19" if words[0] == "worker" else "0", self.tidelock]
        machine = ["unshare", "--uts", "sh", "-c", f'hostname {host}; exec "$@"', "sh", *program, *words]
        with open(f"{home}.log", "w") as log:
            environment = {"PATH": os.environ["PATH"], "HOME": str(home)}
            self.processes[name] = subprocess.Popen(machine, cwd=home, env=environment, stderr=log, process_group=0)

    def kill(self, name: str) -> None:
        process = self.processes.pop(name)
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def usage(self, name: str) -> str:
        fields = Path(f"/proc/{self.processes[name].pid}/stat").read_text().rsplit(") ", 1)[1].split()
        return f"{name}: {(int(fields[11]) + int(fields[12])) / 100:.1f} core-s, {int(fields[21]) >> 8} MiB"


@contextlib.contextmanager
def local_fleet(tidelock: str, folder: Path, workers: int, share_host: bool) -> Iterator[tuple[Fleet, Machines]]:
    machines, plans, network = Machines(tidelock, folder), folder / "plans", f"127.{random.randrange(1, 255)}.0"
    fleet = Fleet(tidelock, str(plans / "fleet.json"))
    hosts = [f"{network}.{number}" for number in range(1, 5)]
    fleet.ask("fleet", "plan", str(plans), "--keepers", ",".join(hosts[:3]), "--shelves", ",".join(hosts))
    try:
        for role, names in [("keeper", ["a", "b", "c"]), ("shelf", ["s1", "s2", "s3", "s4"])]:
            for name in names:
                machines.start(name, name, "fleet", role, str(plans / f"{role}-{name}.json"), "data")
        wait_for("the servers", lambda: fleet.status()["is_whole"])
        for number in range(workers):
            options = ["--jobs=1", "--workers=1", "--allow-checkers"]
            host = "shared" if share_host else f"w{number}"
            machines.start(f"w{number}", host, "worker", "--fleet", str(plans / "worker.json"), *options)
        yield fleet, machines
    finally:
        for name in list(machines.processes):
            machines.kill(name)


def measure_locally(workers: int, options: Any) -> Measurement:
    """A checker that sleeps plays a long run, so that one machine can play a thousand."""
    scenario = (Path(__file__).parent / "tiny.yaml").read_text()
    if options.run_s:
        scenario += f"checks: [{{ run: [sleep, '{options.run_s}'] }}]\n"
    folder = Path(tempfile.mkdtemp(prefix=f"{workers}-workers-", dir=options.folder)).resolve()
    (folder / "scenario").mkdir()
    (folder / "scenario/s.yaml").write_text(scenario)
    with local_fleet(options.tidelock, folder, workers, share_host=not options.run_s) as (fleet, machines):

        def strike(elected: str) -> set[str]:
            print("before the faults,", machines.usage(elected), flush=True)
            dead = {f"w{number}" for number in range(int(DYING_SHARE * workers))}
            for name in [elected, "s1", *dead]:
                machines.kill(name)
            return dead

        measurement = measure(fleet, str(folder / "scenario/s.yaml"), workers, options, strike)
        print("in all,", machines.usage(fleet.elected()), "and", machines.usage("s2"))
    print(json.dumps(asdict(measurement)), flush=True)
    return measurement


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    local, counting, reading, comparison = map(commands.add_parser, ["local", "count", "read-back", "compare"])
    for command in [local, counting, reading]:
        command.add_argument("--tidelock", default="target/release/tidelock", type=os.path.abspath)
    local.add_argument("--hunt", action="store_true")
    local.add_argument("--seconds", type=float, default=90)
    local.add_argument("--warm-up", type=float, default=35, help="longer than the slowest run")
    local.add_argument("--sample", type=int, default=8, help="runs to make again, all at once")
    local.add_argument("sizes", type=int, nargs="+")
    local.add_argument("--run-s", type=int, default=25, help="with 0, workers share this machine for tiny runs")
    local.add_argument("--folder", default="target", help="for the disks and logs, which are left there")
    for command in [counting, reading]:
        command.add_argument("plan")
        command.add_argument("store")
    counting.add_argument("--between", type=float, nargs=2, required=True, metavar="UNIX_TIME")
    counting.add_argument("--living", type=int, required=True, help="how many workers did not die")
    counting.add_argument("--dead", type=Path, required=True, help="a file with the host names of the others")
    reading.add_argument("results", type=Path)
    reading.add_argument("--share", type=int, nargs=2, default=[0, 1], metavar=("NUMBER", "OF"))
    comparison.add_argument("files", type=Path, nargs=2)
    options = parser.parse_args()

    if options.command == "compare":
        return compare(*(Measurement(**json.loads(file.read_text())) for file in options.files))
    if options.command == "local":
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        # Huge pages would make each worker five times as large.
        ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
        measurements = [measure_locally(size, options) for size in options.sizes]
        return compare(measurements[0], measurements[-1])

    fleet = Fleet(options.tidelock, options.plan)
    if options.command == "read-back":
        read_back(fleet, options.store, options.results, *options.share)
    else:
        (began, ended), dead = options.between, set(options.dead.read_text().split())
        print(json.dumps(asdict(count(fleet.finished(options.store), began, ended, options.living, dead))))
    return 0


if __name__ == "__main__":
    sys.exit(main())
