#!/bin/bash
# One of a store's five nodes is dead. Its copies are not made again on the other four, and one of those
# that restarts then waits for it. See journal/bugs/dead-node-not-replaced.md.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.199.$(($$ % 250))
declare -A nodes
stop() { kill -KILL -- "-${nodes[$1]}"; wait "${nodes[$1]}"; unset "nodes[$1]"; } 2>/dev/null
start() {
  setsid setpriv --pdeathsig KILL "$tidelock" store serve plan.json "node$1" \
    --address "$network.$1" --size-gib 1 --frugal >> "log$1" 2>&1 &
  nodes[$1]=$!
}
trap 'for node in "${!nodes[@]}"; do stop $node; done; rm -rf "$folder"' EXIT
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 1; done
}
is_whole() { "$tidelock" store status plan.json > /dev/null 2>&1; }
says() { "$tidelock" store status plan.json 2> /dev/null | grep -q "^$network.$1 .*$2"; }
cant_tell() { echo "$1"; exit 2; }

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..5} > /dev/null || cant_tell "no plan"
for node in {1..5}; do start $node; done
within 150 is_whole || cant_tell "the store didn't start"
stop 5
within 60 says 4 "not all copies" || cant_tell "the death went unnoticed"
within 10 false
stop 4; start 4
has_decided() { says 4 "serving" || says 4 "waiting for every other node's disk"; }
within 90 has_decided || cant_tell "the node didn't come to the gate"
within 15 says 4 "serving" && exit 0
echo "the node that restarted waits for the dead one"
exit 1
