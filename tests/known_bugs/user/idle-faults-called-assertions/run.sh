#!/bin/bash
# When more than ten faults never strike, as in nearly every scenario from `trace scenario` or `shrink`, `run` names ten
# and ends with "and 154 more such assertions", though the scenario has no assertion.
# Cause: crates/cli/src/attempt.rs passes "such assertions" to `list` for faults and assertions alike.
# Fix: list the two apart.
. "$(dirname "$0")/../../lib/common.sh"
try() {
    echo "general: { stop_time: 1 min }
hosts: { h: { processes: [{ path: sleep, args: '50' }] } }
faults:" >s.yaml
    for n in $(seq $1); do echo "  - { do: reset, at: ${n}s, hosts: h }"; done >>s.yaml
    t run s.yaml --out ../$1.run || unsure "status $rc: $(said)"
    grep -q 'never struck' "$W/out" || unsure "no fault is named"
}
try 3; grep -qi assertion "$W/out" && unsure "the control speaks of assertions"
try 30; grep -qi assertion "$W/out" && bug "$(grep -i assertion "$W/out")"
gone "faults are called faults"
