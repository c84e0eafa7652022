#!/bin/bash
# What goes wrong: keeper c is dead, and a was restarted with `--without c`, so the fleet serves. As c's
#   disk is lost, the operator then restarts a once with `--give-up c`, as the manual says. That stops the
#   whole fleet: a and b wait for ever for the very keeper that has just been given up.
# Promise: same.md; keepers.md, "If its disk is lost, restart another keeper once with `--give-up NAME`."
# Cause: crates/fleet/src/keeper/mod.rs, serve takes `without` only from --without, and membership.rs,
#   give_up_journals runs only once the keeper votes.
# Fix: have --give-up NAME imply --without NAME.
. "$(dirname "$(realpath "$0")")/../lib/fleet.sh"

plan; up a b c s1 s2 s3; whole
is_given_up() { serving 2 && grep -q ', elected' out && ! grep -q 'was skipped' out; }
is_skipped() { serving 2 && grep -q 'was skipped' out; }
try() {
    stop a; start a --without c
    within 40 is_skipped || unsure "--without didn't work: $(said 6)"
    stop a; start a "$@"
    within 40 is_given_up
}
stop c
try --without c --give-up c || unsure "the control: $(said 6)"
try --give-up c && gone "the fleet serves, and the journal is given up"
bug "40 s after --give-up c: $(grep '^keeper [ab]' out | tr -s ' \n' ' ')"
