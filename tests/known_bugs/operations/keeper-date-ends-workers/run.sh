#!/bin/bash
# The date on ONE of three keepers' machines jumps past the end of the clients' plans for ten seconds, and is put right.
# Every worker that was talking to that keeper exits with 2, "the certificate … expired at" a date that is still to come,
# and so do waiting submitters. The worker's unit has RestartPreventExitStatus=2, so the fleet
# has no workers until somebody starts each again. Two sound keepers ran all the time. Plans are renewed only in their last
# 30 days, so a jump of a month can do; with --valid-for 1d, a day does.
# Cause: on an open connection, fleet/src/listener.rs `converse` answers 403 when gate.rs `admit` finds the certificate
# expired by the server's date. client/mod.rs takes any 403 for `Miss::Final`, while the same refusal in a TLS handshake is
# `Miss::Stranger`, and counts only if most keepers agree.
# Fix: treat a keeper's "expired" as `Miss::Stranger` unless the client's own date agrees.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"
t fleet plan plans --keepers k1=127.0.1.1,k2=127.0.1.2,k3=127.0.1.3 --shelves 127.0.1.1,127.0.1.2 --valid-for 30d || unsure "$(said)"
for keeper in k1 k2 k3; do set_date $keeper.date 0; UNDER=$(dated $keeper.date) member $keeper; done
members s1 s2 w1 w2
await_whole
spawn submitter "$T" sweep scenario/s.yaml --seeds 1..100000 --fleet "$PLAN" --store long
ended() { for name in w1 w2 submitter; do kill -0 "${running[$name]}" 2>/dev/null || echo -n "$name "; done; }
# jump DAYS: the elected keeper's date is so far ahead for ten seconds.
jump() {
    await_whole
    local keeper=$(awk '/^keeper.*elected/ { print $2 }' "$W/out")
    set_date $keeper.date $(($1 * 86400)); sleep 10; set_date $keeper.date 0; sleep 10
}
sleep 5
jump 20
[ -z "$(ended)" ] || unsure "control: a jump within the plans' life has ended $(ended)"
jump 31
[ -z "$(ended)" ] && gone "all go on"
first=$(ended | cut -d" " -f1); wait "${running[$first]}"; status=$?
bug "these have exited: $(ended); $first with $status: $(grep -m1 "^error" $first.log | cut -c1-120)"
