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

# A small fleet of separate processes: kN is a keeper, sN a shelf and wN a worker.
cd "$W" || exit 2
declare -A running
PLAN=$W/plans/fleet.json
cleanup() { halt "${!running[@]}"; cd /; rm -rf "$W"; }
spawn() { local name=$1; shift; XDG_STATE_HOME=$W/state-$name setsid "$T" "$@" >>"$W/$name.log" 2>&1 </dev/null & running[$name]=$!; }
start() {
    local name
    for name; do case $name in
        k*) spawn "$name" fleet keeper "plans/keeper-$name.json" "$name" ;;
        s*) spawn "$name" fleet shelf "plans/shelf-$name.json" "$name" --keep-free-mib 1 ;;
        w*) spawn "$name" worker --fleet plans/worker.json --cache "$name" --jobs 2 ;;
    esac; done
}
halt() { local name; for name; do kill -KILL -- "-${running[$name]}"; wait "${running[$name]}"; unset "running[$name]"; done 2>/dev/null; sleep 0.3; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || return 1; sleep 0.3; done; }
await_whole() { within 90 t fleet status "$PLAN" || unsure "the fleet isn't whole: $(said 8)"; }
# found KEEPERS SHELVES [OPTIONS OF THE PLAN]
found() {
    local keepers=$(seq -f 'k%g' "$1") shelves=$(seq -f 's%g' "$2"); shift 2
    sites() { local it; for it in $1; do echo "$it=127.0.$2.${it#?}"; done | paste -sd,; }
    t fleet plan plans --keepers "$(sites "$keepers" 1)" --shelves "$(sites "$shelves" 2)" "$@" || unsure "no plans: $(said)"
    start $keepers $shelves; await_whole
}
sweep() { local store=$1 seeds=$2; shift 2; t sweep "${SCENARIO:-scenario/s.yaml}" --seeds "$seeds" --fleet "$PLAN" --store "$store" "$@"; }
finished() { timeout 100 "$T" results "$1" --fleet "$PLAN" --json 2>/dev/null | grep -c '"outcome"'; }
# A keeper's backup, as docs/servers.md describes it.
back_up() { local name; for name; do rm -rf "$name.backup"; mkdir "$name.backup"; cp -a "$name"/{journal,inputs,keeper-of-*} "$name.backup"; done; }
restore() { local name; for name; do rm -rf "$name"; cp -a "$name.backup" "$name"; done; }
printf 'general: { stop_time: 2s }\nhosts:\n  one:\n    processes: [{ path: /bin/echo, args: [hello] }]\n' >scenario/s.yaml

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
