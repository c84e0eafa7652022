#!/bin/bash
# What goes wrong: a program writes far outside its memory, and `--screen` passes it.
# Cause: a screen of 100 processes or more packs them, so the write reaches a neighbour, and only a failure, the first seed and a sample get a second run.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

mkdir project
cc -O1 -D_GNU_SOURCE -I "$LIB/../../../guests" -o project/lodger "$LIB/../../../programs/lodger.c" -lm || unsure "no compiler"
{
    echo 'general: { stop_time: 1s }'
    echo 'hosts:'
    for n in 0 1 2; do echo "  a$n: { home: $n, processes: [{ path: ./lodger, args: $n rest }] }"; done
    echo '  crowd: { count: 100, processes: [{ path: ./lodger, args: 0 rest }] }'
    echo '  b: { home: 3, processes: [{ path: ./lodger, args: 0 poke }] }'
} > project/s.yaml
sweep() { t sweep project/s.yaml --seeds 1 --jobs 1 --store "$@"; }
sweep plain; grep -q 'signal 11\|SIGSEGV' out || unsure "the control: $(said 4)"
sweep screened --screen --rerun-percent 0 && bug "the wild pointer passed"
[ $rc = 1 ] || unsure "$(said)"
gone "the seed failed"
