#!/bin/bash
# What goes wrong: a job allows itself some CPU time, by a timer that kills it, and computes for far longer. The run passes,
# under `execution: native`, and by default if the timer is over 10 s away.
# The promise: a program that fails on Linux doesn't pass.
# The cause: a native process's work isn't measured in a way that is the same on every machine, so it takes no CPU time.
# A fix: count a host for a far timer too, which makes all that runs under a generous `ulimit -t` two or three times dearer.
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
for execution in native auto; do
    try $execution
    must_not_pass $execution
done
[ -n "$passed" ] && present "the timer never fired under:$passed"
gone "the timer fired"
