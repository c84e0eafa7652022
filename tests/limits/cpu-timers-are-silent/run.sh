#!/bin/bash
# What goes wrong: a job allows itself some CPU time, by a timer that kills it, and computes for far longer. The run passes,
# under `execution: native`.
# The promise: a program that fails on Linux doesn't pass.
# The cause: a native process's work isn't measured in a way that is the same on every machine, so it takes no CPU time.
# A fix: none. `native` is the choice not to measure work, and the default counts such a host.
. "$(dirname "$(realpath "$0")")/../../known_bugs/known/lib/common.sh"
gcc -x c -O2 -o job - <<'END' || unsure "no compiler"
#include <sys/time.h>
int main(void) {
    setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {11}}, 0);
    for (volatile long part = 0; part < 50000000; part++) {}
}
END
try() { simulate "$1" <<< "{ general: { stop_time: 5 min }, hosts: { host: { execution: $1, cpu_speed: 10 MHz, processes: [{ path: ./job }] } } }"; }
try counted
[ $status = 1 ] || unsure "the control exited with $status"
try native
must_not_pass native
[ -n "$passed" ] && present "the timer never fired under:$passed"
gone "the timer fired"
