#!/bin/bash
# With `may_fail`, chaos draws every failure up to `stop_time` before the run begins, keeps them in memory and stores
# them with the run. Two sleeping processes whose run ends after 10 s by `stop_after` take 2 GB and store 139 MB if
# `stop_time` is 100 days. Under a `memory_budget` half of the seeds have no result, and
# the error tells the user to "look for a program that grows without end". `every` and `churn` are refused by name.
# Cause: crates/scenario/src/chaos/mod.rs, plans, and failures.rs, Pool::draw, have no bound like faults/draw.rs's
# MAX_OCCURRENCES.
# Fix: draw rounds as the run reaches them; or refuse such a window, and name `between`.
. "$(dirname "$0")/../../lib/common.sh"
scenario() {
    cat >s.yaml <<END
general: { stop_time: $1, stop_after: client, memory_budget: 250 MiB }
hosts:
  server: { processes: [{ path: sleep, args: infinity, expected_final_state: running }] }
  client: { processes: [{ path: sleep, args: '10' }] }
chaos: { may_fail: [server] }
END
}
for seed in 1 2 3 4 5 6 7 8; do
    scenario 1h; t run s.yaml --seed $seed --out ../short$seed.run || unsure "the control gave $rc: $(said)"
done
for seed in 1 2 3 4 5 6 7 8; do
    scenario 60d; t run s.yaml --seed $seed --out ../long.run
    [ $rc = 2 ] && grep -qi chaos "$W/out" && gone "refused by name: $(said 3)"
    [ $rc = 4 ] && bug "seed $seed of a run of 10 s has no result: $(said)"
    [ $rc = 0 ] || unsure "seed $seed gave $rc: $(said)"
    size=$(du -sm ../long.run | cut -f1); rm -rf ../long.run
    [ "$size" -gt 10 ] && bug "seed $seed stores $size MiB for a run of 10 s"
done
gone "eight seeds fit"
