#!/usr/bin/env python3
"""What large runs cost with one build of Tidelock: costs.py TIDELOCK

Give it two builds in turn to compare them. It needs `cargo build --release` and 32 idle processors.
A steady figure is the difference between a longer and a shorter run, for each simulated second.
"""

import json
import queue
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
# Runs on one worker go side by side. Six full Driftnets take most of a machine's process ids.
PROCESSORS = [1, 6, 11, 17, 22, 27]


def edit(text, *changes):
    for old, new in changes:
        assert old in text, f"the scenario no longer has `{old}`"
        text = text.replace(old, new)
    return text


FULL = edit((ROOT / "examples/driftnet/full.yaml").read_text(), ("../..", str(ROOT)))
AT_5_MS = edit(FULL, ("5ms..300ms", "5ms"))
REGIONS = edit(
    FULL,
    ("  latency: 5ms..300ms\n", ""),
    ("    processes:", "    network_node_id: 0..11\n    processes:"),
    ("\nhosts:", "\nnetwork: { graph: { type: gml, file: { path: regions.gml } } }\nhosts:"),
)
STARTING = edit(AT_5_MS, ("0..500ms", "0"))
# Each scenario, and the simulated seconds between which it is timed.
STEADY = {
    "full": (FULL, 5, 18),
    "regions": (REGIONS, 2, 5),
    "5ms": (AT_5_MS, 1, 5),
    "gossip": ((ROOT / "bench/gossip.yaml").read_text(), 1, 4),
}


class Lab:
    def __init__(self, tidelock, folder):
        self.tidelock, self.folder = tidelock, Path(folder)
        self.idle = queue.Queue()
        for processor in PROCESSORS:
            self.idle.put(processor)
        shutil.copy(ROOT / "bench/regions.gml", folder)
        subprocess.run(["cc", "-O2", "-o", f"{folder}/gossip", ROOT / "bench/gossip.c"], check=True)
        can_pack = "--pack" in subprocess.check_output([tidelock, "run", "--help"], text=True)
        self.modes = [[], ["--pack"]] if can_pack else [[]]

    def run(self, scenario, seconds, options, workers, launcher=()):
        """Returns the run's `stats.json`, with the size of its trace."""
        file = Path(tempfile.mkstemp(".yaml", dir=self.folder)[1])
        file.write_text(re.sub("stop_time: .*", f"stop_time: {seconds * 1000:.0f} ms", scenario))
        out = file.with_suffix(".run")
        command = [self.tidelock, "run", file, "--out", out, "--workers", str(workers), *options]
        ended = subprocess.run([*launcher, *command], capture_output=True, text=True)
        if ended.returncode != 0:
            sys.exit(f"{command}: {ended.stderr}")
        size = sum(part.stat().st_size for part in (out / "trace").rglob("*") if part.is_file())
        return json.loads((out / "stats.json").read_text()) | {"trace_bytes": size}

    def run_pinned(self, scenario, seconds, options):
        processor = self.idle.get()
        try:
            return self.run(scenario, seconds, options, 1, ["taskset", "-c", str(processor)])
        finally:
            self.idle.put(processor)


def rate(figure, short, long):
    return (long[figure] - short[figure]) / (long["simulated_s"] - short["simulated_s"])


def on_one_worker(lab):
    rows = [("full", FULL, 5, 9, ["--strict-lockstep"])]
    rows += [(name, *STEADY[name], ["--strict-lockstep"]) for name in ["regions", "5ms"]]
    rows += [(name, *steady, mode) for mode in lab.modes for name, steady in STEADY.items()]
    with ThreadPoolExecutor(len(PROCESSORS)) as pool:
        longs = [pool.submit(lab.run_pinned, text, until, mode) for _, text, _, until, mode in rows]
        shorts = [pool.submit(lab.run_pinned, text, since, mode) for _, text, since, _, mode in rows]
    for (name, *_, mode), short, long in zip(rows, shorts, longs):
        runs = short.result(), long.result()
        size = rate("trace_bytes", *runs) / (rate("syscalls", *runs) + rate("packets", *runs))
        print(name, *mode, f"cpu {rate('cpu_s', *runs):.3f} bytes {size:.2f}")


def starting_and_ending(lab):
    for mode in lab.modes:
        run = lab.run_pinned(STARTING, 0.013, mode)
        print("starting", *mode, f"cpu {run['cpu_s']:.2f} wall {run['wall_s']:.2f}")


def on_many_workers(lab):
    for name in ["5ms", "full"]:
        scenario, *times = STEADY[name]
        for workers in [8, 32]:
            for mode in lab.modes:
                runs = [lab.run(scenario, seconds, mode, workers) for seconds in times]
                wall, whole = rate("wall_s", *runs), runs[1]["wall_s"]
                print(name, f"x{workers}", *mode, f"wall {wall:.3f} whole run {whole:.2f}")


with tempfile.TemporaryDirectory() as scratch:
    lab = Lab(sys.argv[1], scratch)
    on_one_worker(lab)
    starting_and_ending(lab)
    on_many_workers(lab)
