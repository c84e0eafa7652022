#!/bin/bash
# If the date on one of two shelves' machines is past the end of the clients' plans (here: plans of one day, and a date two
# days ahead), that shelf refuses every worker and user, so no run finishes. But servers' certificates never end, so it
# still answers the keepers, and `fleet status` exits with 0: "serving", "the fleet is whole". The submitter prints only
# "0 of 3 seeds".
# Cause: rustls and fleet/src/gate.rs `admit` judge clients by the shelf's own date. shelf/mod.rs `State` has no date, and
# audit/report.rs `Report::is_whole` rests only on what keepers can reach.
# Fix: put each server's date in its state, and call a fleet not whole while one is far from the keepers'.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"
t fleet plan plans --keepers k1=127.0.1.1 --shelves 127.0.1.1,127.0.1.2 --valid-for 1d || unsure "$(said)"
set_date offset 0
UNDER=$(dated offset) member s2
members k1 s1 w1
await_whole
sweep before 1..3 || unsure "control: $(said)"
halt s2; set_date offset $((2 * 86400)); UNDER=$(dated offset) member s2
sleep 5
LIMIT=50 sweep after 1..3 && gone "runs finish"
told=$(grep -v interrupted "$W/out" | grep -v help | sort -u | tr '\n' ';' | cut -c1-200)
is_whole || gone "the status says: $(said 6)"
bug "in 50 s the submitter said only \"$told\", and the status exits with 0: $(grep 's2\|whole' "$W/out" | tr -s ' \n' ' ')"
