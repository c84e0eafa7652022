#!/bin/bash
# A worker prints "handling KEY" for each job, and dies of one RuntimeError at one place, with a fixed message. The line before the traceback counts as
# evidence, so each key gives another signature: the known bug is new every night, and the printed entry of `allow` permits it in one seed only.
# Cause: `reasons` in crates/runner/src/contract/evidence.rs adds the fatal line's unmarked neighbours, even where the fatal line has a stack of its own and
# the neighbour came before that stack, on another stream. An AssertionError in the same place has one signature, since "the report says more".
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
[ -x /usr/bin/python3 ] || unsure "no Python"
cat > worker.py <<'END'
import random, sys
for job in range(4):
    key = "".join(random.choices("ghijklmnopqrstuvwxyz", k=6))
    if sys.argv[1] == "talks":
        print("handling", key, flush=True)
    if job == 3:
        raise RuntimeError("the queue is full")
END
nights() {
    echo "{ general: { stop_time: 5s }, hosts: { db: { processes: [{ path: /usr/bin/python3, args: /scenario/worker.py $1 }] } } }" > $1.yaml
    t sweep $1.yaml --seeds 1..4 --store "$W/$1-mon.store"; [ $rc = 1 ] || unsure "the first night gives $rc: $(said)"
    t known add "$W/$1.yaml" "$W/$1-mon.store" || unsure "known add: $(said)"
    t sweep $1.yaml --seeds 5..8 --store "$W/$1-tue.store" --known "$W/$1.yaml"
}
nights silent
[ $rc = 0 ] || unsure "with no log, the second night gives $rc: $(said)"
nights talks
[ $rc = 1 ] && bug "one bug has $(grep -c '^- signature' "$W/talks.yaml") entries after 4 runs, and then: $(grep '^failures:' "$W/out")"
[ $rc = 0 ] || unsure "it gives $rc: $(said)"
gone "the known bug is ongoing"
