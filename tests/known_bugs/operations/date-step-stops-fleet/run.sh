#!/bin/bash
# With one of three keepers dead, a step of 2 s in the time of day on a surviving keeper's machine (NTP, `date -s`) stops
# the whole fleet for good: no read and no write is answered, although two keepers run, were never restarted or paused,
# and reach each other. `fleet status` says only "without a majority". Five keepers with one dead stop too, when their
# time server steps them all. The manual says that a dead keeper needs "nothing", and names only a restart as an exception;
# journal/keepers.md admits the wait for a frozen machine, and not for a step.
# Cause: fleet/src/keeper/clocks.rs `Known::gain_ms` takes any forward step above MAX_LEAP_MS (1 s) for a restored snapshot,
# so `is_quorum` wants every keeper. A clock is trusted again only by `settle`, after a round that has succeeded, and none can.
# Fix: a step of the date alone shows nothing if the keeper's monotonic clock has kept step with one whose date has not
# leapt; suspect it only when all that answer agree on a leap. At least say so in `fleet status` and in servers.md.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"
t fleet plan plans --keepers k1=127.0.1.1,k2=127.0.1.2,k3=127.0.1.3 --shelves 127.0.1.1,127.0.1.2 || unsure "$(said)"
set_date offset 0
UNDER=$(dated offset) member k1
members k2 k3 s1 s2 w1
await_whole
sweep first 1..2 || unsure "sweep: $(said)"
halt k3
sleep 5
sweep second 1..2 || unsure "control: with k3 dead and no step, the sweep fails: $(said)"
set_date offset 2
sleep 5
LIMIT=100 t results first --fleet "$PLAN" && gone "the fleet answers after the step"
answer="results exits with $rc: $(said)"
is_whole
bug "65 s after k1's date was put forward by 2 s, $answer / $(grep ^keeper "$W/out" | cut -c1-60 | tr -s ' \n' ' ')"
