#!/bin/bash
# A sweep with --end-with-submitter loses its submitter, and a keeper is elected anew within the next 30 s. The count then starts
# again, so workers go on taking its jobs for up to 30 s more, and again at each further election.
# Cause: `Attendance` (crates/dispatch/src/attendance.rs) lives only in the elected keeper's memory, and `place` gives an inherited
# order the same three leases as a new one, though a living submitter asks every second.
# Fix: give an inherited order one lease, or have standby keepers learn the silence.
. "$(dirname "$(realpath "$0")")/../../lib/alone.sh"
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v etcd >/dev/null || unsure "needs etcd"

. "$HERE/../lib/fleet.sh"

found 3 2
start w1
for store in control probe; do spawn $store sweep scenario/s.yaml --seeds 1..900000 --fleet "$PLAN" --store $store --end-with-submitter --keep-failing-only; done
stands() { t fleet status "$PLAN"; grep -q "^order  $1" "$W/out"; }
within 60 eval 'stands control && stands probe' || unsure "no orders: $(said 5)"
halt control; sleep 6
halt probe; died=$SECONDS
within 28 eval '! stands control' || unsure "control: the order stands without an election too"
elected=$(awk '/elected;/ { print $2 }' "$W/out")
halt "$elected"; start "$elected"
while ((SECONDS < died + 42)); do sleep 0.3; done
await_whole
stands probe || gone "the order has ended"
bug "$((SECONDS - died)) s after its submitter's death: $(grep '^order  probe' "$W/out")"
