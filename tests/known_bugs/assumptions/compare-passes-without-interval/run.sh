#!/bin/bash
# A figure that only some seeds have, such as the time of a failover, is held against the threshold of the whole table. If the root of
# its number of seeds is below that, no data at all could show a difference in it, and its interval is infinite. With 5 such seeds
# `compare` says "undecided: too few seeds", and exits with 1. With 6 or 7 of 20 it says "no difference shown", and
# --fail-on-difference exits with 0, although the figure is 50 times as large in every one of them.
# Cause: crates/report/src/comparison/mod.rs, Difference::of, is undecided only if pairs.len() < least_seeds, while
#   crates/report/src/comparison/intervals.rs, intervals, also gives no bound if threshold² >= count.
# Fix: a figure with an infinite margin is Undecided.
. "$(dirname "$0")/../../lib/common.sh"
cat > node.sh <<'P'
# The arguments are the seed, how many seeds have a failover, and how slow that is. The other figures are noise.
for _ in $(seq "$3"); do : $SRANDOM; done
if (( $1 <= $2 )); then echo failover $(( (100 + SRANDOM % 10) * $3 )); fi
for name in a b c d; do for _ in 1 2 3 4 5 6 7 8; do echo $name $(( SRANDOM % 1000 )); done; done
P
cat > s.yaml <<'P'
parameters: { slowness: 1, seeds: 20 }
general: { stop_time: 5s }
hosts:
  node: { processes: [{ path: bash, args: '/scenario/node.sh {seed} {seeds} {slowness}' }] }
measures:
  failover: { value: 'failover (\d+)' }
  a: { value: '^a (\d+)' }
  b: { value: '^b (\d+)' }
  c: { value: '^c (\d+)' }
  d: { value: '^d (\d+)' }
P
compare() { t compare s.yaml -q --set slowness=1,50 --set seeds=$1 --seeds 1..20 --store "$W/store$1" --fail-on-difference; row=$(grep '^failover mean' "$W/out" | tr -s ' '); }
compare 20
[ $rc = 1 ] && [[ $row = *higher ]] || unsure "the control, with a failover in every seed, gives $rc: $row $(said 1)"
compare 6
[ $rc = 0 ] && bug "--fail-on-difference exits with 0: $row"
[ $rc = 1 ] && [[ $row = *higher* || $row = *undecided* ]] && gone "$row"
unsure "$rc: $row"
