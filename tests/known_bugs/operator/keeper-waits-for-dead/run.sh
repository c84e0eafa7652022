#!/bin/bash
# What goes wrong: of three keepers c is dead, and a restarts on its own disk. The fleet then stops until c
#   returns, or somebody gives `--without c`.
# Promise: the fleet goes on while one node is away.
# Cause: crates/fleet/src/keeper/decision.rs, decide_start: a's disk may be a snapshot, and b may lag.
# Fix: none that keeps the other promises; see journal/bugs/keeper-waits-for-dead.md.
. "$(dirname "$(realpath "$0")")/../lib/fleet.sh"

plan; up a b c s1 s2 s3; whole
stop c a; start a
within 20 serving 2 && gone "the two serve"
stop a; start a --without c
began=$SECONDS
within 300 serving 2 || unsure "the control: $(said 6)"
((SECONDS - began <= 20)) || gone "this machine is too slow to show it"
bug "the two served only with --without c"
