#!/bin/bash
# A shelf that can be reached but can't itself call the keepers (a firewall that lets only port 7410 in, a one-way cut, or a
# plan from before the keepers moved) answers 503 to every worker and user: from its start, or two minutes into the cut. With
# two shelves no run then finishes. The keepers still reach it, so `fleet status` exits with 0: "serving", "the fleet is
# whole". The submitter prints only "0 of 3 seeds". The same firewall is harmless to 0.9.0, and the upgrade step says the
# opposite of the need: "A shelf answers 503 until a keeper has reached it".
# Cause: fleet/src/shelf/revocations.rs `admit` refuses clients unless the shelf has lately fetched the revocations, but
# shelf/mod.rs `Shared::state` doesn't tell the keepers of that.
# Fix: put it in `State`, so that the shelf is not open and the fleet not whole; or let the keepers' probes bring the revocations.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"
spawn machine unshare -n sleep 1000; sleep 0.5
there="nsenter --net=/proc/${running[machine]}/ns/net"
ip link add near type veth peer name far netns "${running[machine]}" && ip address add 10.9.0.1/24 dev near && ip link set near up &&
    $there sh -ec 'ip address add 10.9.0.2/24 dev far; ip link set far up' || unsure "no second network"
t fleet plan plans --keepers k1=10.9.0.1 --shelves 10.9.0.1,10.9.0.2 || unsure "$(said)"
members k1 s1 w1; UNDER=$there member s2
await_whole
sweep before 1..3 || unsure "control: $(said)"
$there ip rule add ipproto tcp dport 7400 prohibit || unsure "no rule"
if [ -x "$OLD_TIDELOCK" ]; then
    halt s2; UNDER=$there BIN=$OLD_TIDELOCK member s2
    sweep earlier 1..3 || unsure "control: with the earlier release's shelf: $(said)"
fi
halt s2; UNDER=$there member s2
sleep 3
LIMIT=50 sweep after 1..3 && gone "runs finish"
told=$(grep -v 'interrupted\|help' "$W/out" | sort -u | tr '\n' ';' | cut -c1-200)
is_whole || gone "the status says: $(said 6)"
bug "in 50 s the submitter said only \"$told\", and the status exits with 0: $(grep 's2\|whole' "$W/out" | tr -s ' \n' ' ')"
