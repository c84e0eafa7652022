#!/bin/bash
# A worker bills its next run, whoever's that is, for all the processor time that it has not billed yet: that of another user's run
# which ended as `waiting`, of storing another sweep's traces, and of its own polling for as long as it has been idle. A hunt then
# finds its --core-time used up after a handful of runs, and exits with 0. The same hunt on a worker that has just started makes
# hundreds, and finds the bug. Here the cause is a waiting seed, since that is quick to show. Idleness does the same with no other
# user: a worker's polling took 0.3 ms a second, at which rate 45 workers gather a default hunt's whole budget in 12 hours.
# Cause: crates/sweep/src/workplace.rs, `take_overhead`, which `PendingCommit::result` (commit.rs) adds to a run's `cpu_us`. Its two
# counters, `billed_cpu_us` and `Room::unbilled_cpu_us`, belong to the process, which on a fleet outlives sweeps and serves many.
# Fix: keep them for each sweep's `Runner`, and drop what a worker uses while it has no job of that sweep.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"

# Bob's program fails in one run of 100. Alice's is quick in seed 1. In any other it computes for long, and then reads one more file.
scenario bob 100
cat > "$W/alice.c" <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
int main(int count, char **words) {
    unsigned word;
    volatile unsigned sum = 0;
    getrandom(&word, sizeof word, 0);
    printf("%u\n", word);
    if (count < 2 || word == strtoul(words[1], 0, 10)) return 0;
    for (int round = 0; round < 12000; round++) {
        for (int step = 0; step < 1000000; step++) sum = sum * 31 + step;
        usleep(100);
    }
    return !fopen("/scenario/late.txt", "r");
}
END
cc -O1 -w -o alice "$W/alice.c" || unsure "can't build"
echo late > late.txt
alice() { printf 'general: { stop_time: 60s }\nhosts:\n  a:\n    processes: [{ path: ./alice, args: "%s" }]\n' "$1" > alice.yaml; }
alice ''
t run alice.yaml --seed 1 --out "$W/first.run" || unsure "no run: $(said)"
alice "$(cat "$W"/first.run/hosts/a/*.stdout)"
start_fleet 1 2 --users alice,bob
worker w --jobs 1

# hunt STORE: leaves the status in $rc, and the rest in $story. With reruns it takes two workers, since the first seed's is free.
hunt() {
    t hunt bob.yaml --core-time 6s --rerun-percent 0 --fleet "$W/plans/user-bob.json" --store "$1" --json --quiet
    story=$(grep '^{' "$W/out" | jq -r '"exit \(.exit_status) after \(.results | length) runs and \(.cpu_total_s) core-s; its dearest run is billed \([.results[].cpu_total_s] | max) s"')
}
hunt control; echo "alone: $story"
[ $rc = 1 ] || unsure "the hunt doesn't find the bug even alone: $story"

t sweep alice.yaml --seeds 1..2 --rerun-percent 0 --fleet "$W/plans/user-alice.json" --store hers --detach || unsure "no order: $(said)"
within 150 eval '[ "$(count hers waiting)" = 1 ]' || unsure "Alice's seed didn't come to wait"
hunt later; echo "after Alice's seed: $story"
[ $rc = 1 ] && gone "the hunt found the bug again"
[ $rc = 0 ] || unsure "$(said)"
bug "the same hunt now passes: $story"
