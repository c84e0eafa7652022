#!/bin/bash
# What goes wrong: `report` of a store spells the scenario's name out twice for every seed, and holds all of it in memory.
#   A stranger's journal of 350 kB, with a long name and 1,500 seeds, takes about a gigabyte.
#   That grows with the square of the journal's size.
# Promise: same.md and security.md. docs/security.md: "Memory is in proportion to the input."
# Cause: crates/tidelock/src/sweeping/findings.rs, replay_command, called for each seed by commands/report.rs, sweep_page.
# Fix: cut the name short. For the whole kind, put all reading commands under the allocator's limit, by the store's size.
. "$(dirname "$0")/../lib/common.sh"
scenario s.yaml 'print 1'
t sweep s.yaml --seeds 1..1 --store short --jobs 1 --rerun-percent 0 && rm -rf short/cache && cp -r short long || unsure "$(said)"
py "$T" <<'P'
import subprocess, sys
def peak(store, name):
    path = f"{store}/ledger.journal"
    sweep, old = sweeps(path)[""], open(path, "rb").read()
    id, b, seeds = sweep["id"], sweep["blobs"][0], range(1, 1501)
    open(path, "wb").write(old[:old.index(b"\xf7TL")])
    extend(path, [fact(id, NAMED, text(""), text(f"/{name}.yaml"), num(1)), copy(id, sweep["copies"][0]),
                  blob(id, dict(b, runs=[dict(b["runs"][0], seed=seed) for seed in seeds]))]
           + [attempt(id, seed, ran(b["runs"][0]["digest"], ["x"])) for seed in seeds])
    child = subprocess.Popen([sys.argv[1], "report", store, "--out", "/dev/null"], stderr=subprocess.DEVNULL)
    _, status, usage = os.wait4(child.pid, 0)
    return status, usage.ru_maxrss >> 10, os.path.getsize(path) // 1000
(status, short, _), (_, long, size) = peak("short", "s"), peak("long", "s" * 100_000)
if status or short > 100: print(f"can't tell: the control ends with {status} and takes {short} MiB"); sys.exit(2)
print("BUG:" if long > 200 else "gone:", f"report of a journal of {size} kB takes {long} MiB, and {short} MiB with a short name")
sys.exit(11 if long > 200 else 0)
P
case $? in 0) exit 0 ;; 11) exit 1 ;; *) exit 2 ;; esac
