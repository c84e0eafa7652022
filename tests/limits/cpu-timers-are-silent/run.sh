#!/bin/bash
# What goes wrong: a job allows itself 1 ms of CPU time, by a timer that kills it, and computes for far longer. The run passes.
# The promise: a program that fails on Linux doesn't pass.
# The cause: a native process's work isn't measured in a way that is the same on every machine, so it takes no CPU time.
# A fix: count a host from the moment that it sets such a timer or limit, which makes profiled programs up to three times dearer.
. "$(dirname "$(realpath "$0")")/../../known_bugs/known/lib/common.sh"
gcc -x c -O2 -o job - <<'END' || unsure "no compiler"
#include <sys/time.h>
int main(void) {
    setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {0, 1000}}, 0);
    for (volatile long part = 0; part < 50000000; part++) {}
}
END
try() { simulate "$1" <<< "{ general: { stop_time: 5s }, hosts: { host: { execution: $1, processes: [{ path: ./job }] } } }"; }
try counted
[ $status = 1 ] || unsure "the control exited with $status"
for execution in native auto; do
    try $execution
    must_not_pass $execution
done
[ -n "$passed" ] && present "the timer never fired under:$passed"
gone "the timer fired"
