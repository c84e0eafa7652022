#!/usr/bin/env python3
"""Throughput, coordination and waits of a sweep, from its workers' logs: sweep_waits.py LOG...

The queue hands out seeds in order, so a seed's turn has come once it or any later seed has been
taken. Its wait is all the time from then until the store has confirmed its trace, less the time that
it ran. That includes the other runs of its batch, and any lease that had to expire.
"""

import json
import sys
from collections import Counter
from datetime import datetime


def spread(name, values):
    values = sorted(values)
    at = lambda share: values[int(share * (len(values) - 1))]
    print(f"{name}, ms: median {at(0.5):.0f}, 99th percentile {at(0.99):.0f}, most {at(1):.0f}")


first, events, workers = {}, Counter(), sys.argv[1:]
for path in workers:
    for line in (json.loads(line) for line in open(path) if line.startswith("{") and line.endswith("}\n")):
        events[line["message"]] += 1
        if line["message"] in ("finished", "screened"):
            line["stored_ms"] = 1000 * datetime.fromisoformat(line["timestamp"]).timestamp()
            first[line["seed"]] = min(first.get(line["seed"], line), line, key=lambda it: it["stored_ms"])

results, turn, waits = [first[seed] for seed in sorted(first)], float("inf"), []
for result in reversed(results):
    turn = min(turn, result["stored_ms"] - result["coordination_ms"] - result["run_ms"])
    waits.append(result["stored_ms"] - turn - result["run_ms"])

stored = sorted(result["stored_ms"] for result in results)
seconds, tenth = (stored[-1] - turn) / 1000, len(stored) // 10
steady = (len(stored) - 2 * tenth) * 1000 / (stored[-tenth - 1] - stored[tenth])
print(f"{len(results)} seeds by {len(workers)} workers in {seconds:.1f} s")
print(f"seeds a second: {len(results) / seconds:.1f}, and {steady:.1f} without the first and last tenth")
print(f"simulating, for each worker: {sum(it['run_ms'] for it in results) / len(workers) / seconds / 1000:.0%} of the time")
steps = Counter(int(at - turn) // 5000 for at in stored)
print("stored in each 5 s:", *(steps[step] for step in range(max(steps) + 1)))
spread("run", [result["run_ms"] for result in results])
spread("coordination", [result["coordination_ms"] for result in results])
spread("wait", waits)
print("log lines:", dict(events))
