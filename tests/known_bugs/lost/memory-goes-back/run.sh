#!/bin/bash
# A node's machine goes back to a snapshot together with its memory, and the store denies a confirmed write.
# See journal/bugs/memory-goes-back.md. A paused node stands in for the snapshot. A copy of it, with the same address
# in another network namespace, stands in for the machine that went on after the snapshot was taken.
cant_tell() { echo "$1"; exit 2; }
if [ "$2" != inside ]; then
  unshare -rn ip link add name one type veth peer name two || cant_tell "no network can be made"
  exec unshare -rn "$0" "$1" inside
fi
tidelock=$(realpath "$1") folder=$(mktemp -d) network=10.0.0
declare -A nodes machines
stop() { { kill -KILL -- "-${nodes[$1]}"; wait "${nodes[$1]}"; } 2> /dev/null; unset "nodes[$1]"; }
trap 'for node in "${!nodes[@]}"; do stop "$node"; done; kill "${machines[@]}"; rm -rf "$folder"' EXIT
signal() { kill "-$1" -- "-${nodes[$2]}"; }
start() {
  setsid nsenter -n -t "${machines[$1]:-$$}" setpriv --pdeathsig KILL "$tidelock" store serve plan.json "$1" \
    --address "$network.$2" --size-gib 1 --frugal > "$1.log" 2>&1 &
  nodes[$1]=$!
}
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 1; done
}
is_apart() { [ ! "/proc/$1/ns/net" -ef "/proc/$$/ns/net" ]; }
make_machine() {
  setpriv --pdeathsig KILL unshare -n sleep infinity &
  machines[$1]=$!
  within 20 is_apart $! && ip link add name "$1" address 02:00:00:00:00:01 type veth peer name wire netns $! &&
    printf '%s\n' "link set lo up" "link set wire up" "address add $network.2/24 dev wire" | nsenter -n -t $! ip -batch -
}
plug_in() { ip link set "$1" up && ip route replace "$network.2" dev "$1" src "$network.1"; }
is_whole() { "$tidelock" store status plan.json > /dev/null 2>&1; }
ask() {
  curl -s --noproxy '*' --max-time 10 --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:2}" "http://$network.$1:7480/tidelock/saved"
}
is_answered() { ask 3 > answer; grep -q 'NoSuchKey\|^saved$' answer; }

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
eval "$("$tidelock" store variables plan.json)"
ip link set lo up && ip address add "$network.1" dev lo && ip address add "$network.3" dev lo &&
  make_machine snapshot && make_machine later && plug_in snapshot || cant_tell "no network was made"
start witness 1; start snapshot 2; start laggard 3
within 200 is_whole || cant_tell "the store didn't start"

signal STOP snapshot
ip link set snapshot down && cp -a snapshot later && plug_in later || cant_tell "no snapshot was taken"
start later 2
within 200 is_whole || cant_tell "the machine didn't go on"
signal STOP laggard
within 100 ask 1 -f -X PUT --data-binary saved || cant_tell "no write was confirmed"

signal STOP witness; stop later
ip link set later down && plug_in snapshot || cant_tell "the machine didn't go back"
signal CONT snapshot; signal CONT laggard
within 120 is_answered && grep -q NoSuchKey answer || exit 0
echo "a confirmed write is denied"
exit 1
