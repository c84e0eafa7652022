#!/bin/bash
# What goes wrong: a relay that works between its polls and counts its rounds stops every run by name.
# The promise: spins.md: a program that spins doesn't stop the clock.
# The cause: no state comes back, so nothing tells it from a job that would fail after some more rounds.
# A fix: none is known. Letting it pass lets such jobs pass too.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
cat > relay.c <<'END'
#include <poll.h>
int main(void) {
    for (volatile long rounds = 0;; rounds++) {
        for (int turns = 200000; turns--;) __asm__ volatile(".rept 126; nop; .endr");
        poll(0, 0, 0);
    }
}
END
gcc -O2 -o relay relay.c || unsure "no compiler"
echo '{ general: { stop_time: 100ms }, hosts: { host: { processes: [{ path: ./relay, expected_final_state: running }] } } }' > relay.yaml
"$tidelock" run relay.yaml --out "$work/run"
case $? in
    0) gone "the relay has a result" ;;
    3) present "the run was stopped by name" ;;
    *) unsure "the run failed" ;;
esac
