#!/usr/bin/env python3
"""The main job on this machine, and where its time goes: where_time_goes.py TIDELOCK SCENARIO SEEDS WORKERS [OPTION...]

It sweeps the scenario through a fleet of worker processes, which share the processors equally, and replays a failing seed, or else the first.
The options are the sweep's, and `--pack` is the workers' too. The fleet's folder is made in the working folder, and deleted afterwards.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

STATES = ("user", "nice", "Linux", "idle", "disk wait", "interrupts", "network", "stolen")
RESULTS = ("finished", "screened", "rerun")
Line = dict[str, Any]


@dataclass
class Sample:
    """The machine's counters at one time."""

    at_s: float
    ticks: list[int]
    sent_bytes: int
    written_bytes: int

    @classmethod
    def take(cls) -> "Sample":
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1 : 1 + len(STATES)]]
        sent_bytes = int(Path("/sys/class/net/lo/statistics/tx_bytes").read_text())
        counters = dict(line.split() for line in Path("/proc/vmstat").read_text().splitlines())
        return cls(time.time(), ticks, sent_bytes, 1024 * int(counters["pgpgout"]))

    def core_s_since(self, earlier: "Sample") -> dict[str, float]:
        return {state: (now - then) / os.sysconf("SC_CLK_TCK") for state, now, then in zip(STATES, self.ticks, earlier.ticks, strict=True)}

    def busy_s_since(self, earlier: "Sample") -> float:
        return sum(spent for state, spent in self.core_s_since(earlier).items() if state not in ("idle", "disk wait", "stolen"))


def watch(*command: str | Path) -> list[Sample]:
    """Runs a command, and samples the machine meanwhile. Status 1 is that of a failing seed."""
    samples = [Sample.take()]
    with subprocess.Popen(command, stdout=sys.stderr) as process:
        while process.poll() is None:
            time.sleep(0.1)
            samples.append(Sample.take())
    if process.returncode not in (0, 1):
        sys.exit(f"`{command[1]}` has exited with {process.returncode}")
    return samples


def read_log(path: Path, start_s: float) -> list[Line]:
    lines = [json.loads(line) for line in path.read_text().splitlines() if line.startswith("{") and line.endswith("}")]
    return [line | {"at_s": datetime.fromisoformat(line["timestamp"]).timestamp() - start_s} for line in lines]


def quantiles(values: list[float], shares: tuple[float, ...] = (0.5, 0.9, 1)) -> list[float]:
    return [sorted(values)[round(share * (len(values) - 1))] for share in shares]


def show(name: str, values: list[float]) -> None:
    print(f"{name}:", " / ".join(f"{value:.1f}" for value in values))


def show_workers(logs: list[list[Line]]) -> float:
    """Returns the time at which 90% of the workers had stored their last result."""
    results = [made for log in logs if (made := [line for line in log if line["message"] in RESULTS])]
    ends = [made[-1]["at_s"] for made in results]
    print(f"{len(results)} of {len(logs)} workers had a result. Phases in s, at 50% / 90% / all of them:")
    show("  began a job", quantiles([min(line["at_s"] for line in log if line["message"] == "started") for log in logs if has_job(log)]))
    show("  stored its first", quantiles([made[0]["at_s"] for made in results]))
    show("  stored its last", quantiles(ends))
    for name, key in (("simulating", "run_ms"), ("fetching and storing", "coordination_ms")):
        show(f"one seed's {name}, s, median / slowest 1%", quantiles([line[key] / 1000 for made in results for line in made], (0.5, 0.99)))
    print("jobs:", dict(Counter(line["purpose"] for log in logs for line in log if line["message"] == "started")))
    for made in sorted(results, key=lambda made: made[-1]["at_s"])[-3:]:
        runs = ", ".join(f"{line['message']} {line['seed']} in {line['run_ms'] / 1000:.0f} s" for line in made[-3:])
        print(f"  late, at {made[-1]['at_s']:.0f} s after {len(made)} runs: {runs}")
    return quantiles(ends)[1]


def has_job(log: list[Line]) -> bool:
    return any(line["message"] == "started" for line in log)


def show_machine(first: Sample, last: Sample) -> None:
    spent = last.core_s_since(first)
    shares = ", ".join(f"{state} {core_s / sum(spent.values()):.1%}" for state, core_s in spent.items() if core_s)
    print(f"processors up to the 90%: {shares}")
    print(f"  GB sent {(last.sent_bytes - first.sent_bytes) / 1e9:.2f}, written {(last.written_bytes - first.written_bytes) / 1e9:.2f}")


def sweep_and_replay(tidelock: str, folder: Path, scenario: str, seeds: int, options: list[str]) -> None:
    fleet = ["--fleet", str(folder / "fleet/fleet.json")]
    sweep = watch(tidelock, "sweep", scenario, "--seeds", f"1..{seeds}", "--store", "main", *fleet, *options)
    results = subprocess.run([tidelock, "results", "main", "--json", *fleet], capture_output=True, text=True, check=False)
    failing = [row["seed"] for row in map(json.loads, results.stdout.splitlines()) if row["outcome"] == "failed"]
    seed = min(failing, default=1)
    fetch = watch(tidelock, "fetch", "main", "--seed", str(seed), "--out", folder / "run", *fleet)
    replay = watch(tidelock, "replay", folder / "run")

    start_s, wall_s = sweep[0].at_s, sweep[-1].at_s - sweep[0].at_s
    most_s = show_workers([read_log(path, start_s) for path in folder.glob("worker*.log")])
    show_machine(sweep[0], min(sweep, key=lambda sample: abs(sample.at_s - start_s - most_s)))
    print(f"{len(failing)} failed. Seed {seed}, wall s / core-s:")
    for name, samples in (("  fetch", fetch), ("  replay", replay)):
        show(name, [samples[-1].at_s - samples[0].at_s, samples[-1].busy_s_since(samples[0])])
    print(f"sweep: {wall_s:.1f} s, {sweep[-1].busy_s_since(sweep[0]) / seeds:.2f} core-s a seed, {3600 * seeds / wall_s:.0f} seeds an hour")


def start(running: ExitStack, command: list[str | Path], **streams: Any) -> "subprocess.Popen[Any]":
    process = running.enter_context(subprocess.Popen(command, **streams))
    running.callback(process.terminate)
    return process


def main() -> None:
    if len(sys.argv) < 5:
        sys.exit(__doc__)
    tidelock, scenario, seeds, workers, *options = sys.argv[1:]
    with tempfile.TemporaryDirectory(prefix="main-job-", dir=".") as name:
        folder = Path(name).resolve()
        os.environ["XDG_CACHE_HOME"] = os.environ["XDG_STATE_HOME"] = str(folder / "cache")
        with ExitStack() as running:
            cluster = start(running, [tidelock, "cluster", folder / "fleet", "--workers", "0"], stdout=subprocess.PIPE)
            if not (cluster.stdout and cluster.stdout.readline()):
                sys.exit("the fleet has not started")
            jobs = max(1, len(os.sched_getaffinity(0)) // int(workers))
            worker = [tidelock, "worker", "--fleet", str(folder / "fleet/fleet.json"), "--jobs", str(jobs), *{"--pack"} & {*options}]
            for number in range(int(workers)):
                log = running.enter_context((folder / f"worker{number}.log").open("w"))
                start(running, [*worker, "--cache", folder / f"worker{number}"], stderr=log)
            sweep_and_replay(tidelock, folder, scenario, int(seeds), options)


if __name__ == "__main__":
    main()
