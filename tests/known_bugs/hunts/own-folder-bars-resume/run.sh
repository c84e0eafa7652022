#!/usr/bin/env bash
# What goes wrong: a scenario has `include: [.]`, and the sweep has `--store out/store` or `--junit reports/results.xml`. The sweep records
#   the scenario's folder, and then makes `out` there itself. So the same command can never go on: "started with other files", exit 2.
# Promises: sweeps.md#stopping-and-going-on (the same command goes on), inputs.md#files.
# Cause: crates/tidelock/src/commands/sweep.rs, `execute`: `Proposal::new` records the tree before the parents of the store and the report are made.
# Fix: make those folders first, in `hunt` too.
. "$(dirname "$0")/../lib/common.sh"
scenario s ""; sed -i 's/60s/60s, include: [.]/' s/s.yaml; cd s
sweep() { "$tidelock" sweep s.yaml --seeds 1..3 --jobs 1 --store "$1" > ../out 2>&1; }
sweep store && sweep store || unsure "a store directly in the folder can't be resumed either"
sweep out/store || unsure "the first sweep failed"
sweep out/store || bug "the same command exits with $?: $(sed -n 2p ../out)"
fine "it goes on"
