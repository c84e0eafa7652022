#!/bin/bash
# `compare` prints "The intervals hold together with 95% confidence", and the manual says that an interval tells how large a difference
# may be. But its width comes from the spread of the differences that were seen. Both variants have the same seeds, so a regression
# that strikes in one seed of 40 leaves all 20 differences at zero in 60% of the comparisons. The interval is then
# "+0.0% to +0.0%", here for a mean that is really 480% higher. Rare events, such as missed spans under `reached`, are the usual case.
# Cause: crates/report/src/comparison/intervals.rs, intervals: the margin is a multiple of the standard error, which is then 0.
# Fix: with no spread, give no interval, and say "equal in all N seeds; up to 14% of seeds may differ" (the rule of three). Say in the
#   output and the manual what journal/comparisons.md admits: the coverage holds only for normal noise.
. "$(dirname "$0")/../../lib/common.sh"
cat > s.yaml <<'P'
parameters: { one_in: 1, stall: 0 }
general: { stop_time: 5s }
hosts:
  node: { processes: [{ path: bash, args: [-c, 'echo took $(( 100 + SRANDOM % 10 + (SRANDOM % {one_in} == 0 ? {stall} : 0) ))'] }] }
measures:
  took: { value: 'took (\d+)' }
P
# Prints in how many of 20 comparisons the interval of the mean leaves out the true difference, which is 500.
misses() {
    for trial in $(seq 0 19); do
        t compare s.yaml -q --json --set one_in=$1 --set stall=0,$(( 500 * $1 )) --seeds $(( trial * 20 + 1 ))..$(( trial * 20 + 20 )) --store "$W/store$1"
        grep '"statistic":"mean"' "$W/out"
    done | jq -s 'if length != 20 then -1 else map(select(.low != null and (.low > 500.001 or .high < 499.999))) | length end'
}
count=$(misses 2)
[ "$count" -ge 0 ] && [ "$count" -le 3 ] || unsure "the control, with a stall in every other seed, has $count misses"
count=$(misses 40)
[ "$count" -ge 0 ] || unsure "$(said 2)"
[ "$count" -le 4 ] && gone "$count of 20 intervals miss"
bug "$count of 20 intervals with 95% confidence leave out the true difference of +480%"
