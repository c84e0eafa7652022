#!/bin/bash
# What goes wrong: a relay works between its polls, and counts its rounds. Its client has long ended when the run stops with an error.
# The promise: time.md: a program that spins needs no setting.
# The cause: kernel/src/run/unfinished.rs: `stop_after` waits for a computation unless its whole state comes back.
# A fix: none is known. A job that polls between its parts does the same until it fails.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
gcc -x c -O2 -o relay - <<'END' || unsure "no compiler"
#include <poll.h>
#include <unistd.h>
int main(void) {
    int ends[2];
    if (pipe(ends)) return 1;
    for (volatile long rounds = 0; !poll(&(struct pollfd){ends[0], POLLIN}, 1, 0); rounds++)
        for (int part = 0; part < 2000000; part++) asm volatile("");
}
END
try() {
    simulate "$1" <<END
general: { stop_time: 1h, stop_after: client, cpu_budget: 1 min }
hosts:
  relay: { execution: $1, cpu_speed: 10 MHz, processes: [{ path: ./relay, expected_final_state: running }] }
  client: { processes: [{ path: sleep, args: "2" }] }
END
}
try counted
[ $status = 0 ] || unsure "the control exited with $status"
try auto
[ $status = 0 ] && gone "the run ended with its client"
grep -q EndlessComputation "$work/auto.said" && present "the run waited for the relay until it stopped"
unsure "the run exited with $status"
