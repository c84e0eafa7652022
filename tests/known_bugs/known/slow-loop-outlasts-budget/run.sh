#!/bin/bash
# What goes wrong: one guest waits in a loop whose instructions are slow, as when each round misses the cache. Virtual time stands still
#   for all hosts for ten minutes or more, whatever `cpu_budget` says. A loop with quick rounds has its result in seconds.
# The cause: `excuse` in shim/src/budget.rs forgives all metered time until 24 billion units have been counted, however long those take.
# A fix: let metered time use up the budget again, with the advice to set `execution: counted`.
. "$(dirname "$0")/../../lib/common.sh"
gcc -x c -O2 -o walker - <<'END' || unsure "no compiler"
#include <stdlib.h>
int main(int count, char **words) {
    unsigned size = 1u << atoi(words[1]), *next = malloc(4ul * size);
    for (unsigned at = 0; at < size; at++) next[at] = (at * 1664525 + 1013904223) & (size - 1);
    for (unsigned at = 0, rounds = 0; at != -1u; rounds++) { at = next[at]; asm volatile("" : "+r"(at), "+r"(rounds)); }
}
END
try() {
    cat > s.yaml <<END
general: { stop_time: 10ms, cpu_budget: 20s }
hosts: { h: { processes: [{ path: ./walker, args: $1, expected_final_state: running }] } }
END
    TIMEFORMAT='%U'; { time LIMIT=$2 t run s.yaml --workers 1 --out "$W/run$1"; } 2> "$W/cpu"
}
try 8 50; case $rc in 0 | 3 | 4) ;; *) unsure "the control exited with $rc: $(said)" ;; esac
try 26 125
case $rc in 0 | 3 | 4) gone "exit status $rc" ;; 124 | 137) ;; *) unsure "exit status $rc: $(said)" ;; esac
[ "$(cut -d. -f1 "$W/cpu")" -ge 60 ] || unsure "the machine is too busy to tell"
bug "no end after $(cat "$W/cpu") s of CPU, with a cpu_budget of 20 s"
