#!/bin/bash
# A node wakes just as another is paused. If its OSD is then shaking hands with that one's monitor, it stays
# down until the pause is over. See journal/bugs/half-met-monitor.md.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.198.$(($$ % 250))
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

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
for node in {1..3}; do start $node; done
within 150 is_whole || cant_tell "the store didn't start"
signal() { kill "-$1" -- "-${nodes[$2]}"; }
for _ in 1 2; do
  signal STOP 2
  within 60 says 1 "not all copies" || cant_tell "the pause went unnoticed"
  within 12 false
  signal CONT 2; sleep 0.005; signal STOP 3
  within 12 false
  # A monitor that has begun to copy from the paused one gives up after a minute.
  within 100 says 2 "serving" || { echo "the node that woke waits for the paused one"; exit 1; }
  signal CONT 3
  within 60 is_whole || cant_tell "the store didn't recover"
done
