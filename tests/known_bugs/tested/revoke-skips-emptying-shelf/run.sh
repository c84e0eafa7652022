#!/bin/bash
# A shelf is being retired, still has its copies, and can't reach the keepers. `fleet revoke` doesn't tell it, and exits with 0, which
# is to mean that "every server refuses those plans". That shelf goes on giving traces to the revoked plan for up to two minutes.
# Before its retirement the same shelf is told directly, and refuses at once.
# Cause: `Revoker::tell_servers` (crates/fleet/src/revoking.rs) leaves out each shelf that `is_retired`, which holds from the start of
# `fleet retire`, and for as long as the move takes.
# Fix: tell retired shelves too, and count one's silence unless it is empty.
. "$(dirname "$(realpath "$0")")/../../lib/alone.sh"
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v etcd >/dev/null || unsure "needs etcd"

. "$HERE/../lib/fleet.sh"

for tool in curl jq iptables nsenter; do command -v $tool >/dev/null || unsure "needs $tool"; done
# s3 gets a machine of its own.
unshare -n sleep 600 & machine=$!
within 5 eval '[ "$(readlink /proc/$machine/ns/net)" != "$(readlink /proc/self/ns/net)" ]'
there() { nsenter -t $machine -n "$@"; }
ip link add near type veth peer name far netns $machine && ip link set near up && ip addr add 10.1.0.1/24 dev near && ip addr add 10.1.0.2/24 dev near &&
    there ip addr add 10.1.0.3/24 dev far && there ip link set far up || unsure "no second network"
t fleet plan plans --keepers k1=10.1.0.1 --shelves s1=10.1.0.1,s2=10.1.0.2,s3=10.1.0.3 --users ann,bob || unsure "$(said)"
start k1 s1
# s2 is full, so that the move lasts.
spawn s2 fleet shelf plans/shelf-s2.json s2 --keep-free-mib 4000000000
tidelock=$T; T=nsenter spawn s3 -t $machine -n "$tidelock" fleet shelf plans/shelf-s3.json s3 --keep-free-mib 1
sweep one 1..1 || unsure "$(said)"
copy=$(cd s3 && ls blobs/*/* | head -1)
can_read() {
    jq -r '.credentials | .certificate, .key' plans/user-$1.json >$1.pem; jq -r .credentials.authority plans/user-$1.json >authority.pem
    curl -sf --noproxy '*' -m 10 --cacert authority.pem --cert $1.pem "https://10.1.0.3:7410/$copy" | cmp -s - "s3/$copy"
}
can_read ann && can_read bob || unsure "the plans don't read the copy"
there iptables -A OUTPUT -p tcp --dport 7400 -j DROP || unsure "no firewall"

t fleet revoke plans ann && ! can_read ann || unsure "control: a shelf that serves is not told either"
spawn retire fleet retire "$PLAN" s3
within 30 eval 't fleet status "$PLAN"; grep -q "s3.*being emptied" out' || unsure "$(said 5)"
t fleet revoke plans bob || gone "revoke exits with $rc"
sleep 3
can_read bob || gone "the shelf refuses the plan"
bug "revoke has exited with 0, and 3 s later the revoked plan reads a trace from the shelf"
