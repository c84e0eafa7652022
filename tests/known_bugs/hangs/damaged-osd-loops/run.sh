#!/bin/bash
# A node comes back with an OSD that can't open its disk, and keeps failing though the other two could fill a new one.
# See journal/bugs/damaged-osd-loops.md.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.194.$(($$ % 250))
declare -A nodes
stop() { { kill -KILL -- "-${nodes[$1]}"; wait "${nodes[$1]}"; } 2> /dev/null; unset "nodes[$1]"; }
trap 'for node in "${!nodes[@]}"; do stop "$node"; done; rm -rf "$folder"' EXIT
start() {
  setsid setpriv --pdeathsig KILL "$tidelock" store serve plan.json "node$1" \
    --address "$network.$1" --size-gib 1 --frugal > "log$1" 2>&1 &
  nodes[$1]=$!
}
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 1; done
}
is_whole() { "$tidelock" store status plan.json > /dev/null 2>&1; }
keeps_failing() { (($(grep -c 'ended with.*ceph-osd.log' log1) >= 4)); }
has_decided() { keeps_failing || is_whole; }
cant_tell() { echo "$1"; exit 2; }

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
for node in 1 2 3; do start "$node"; done
within 150 is_whole || cant_tell "the store didn't start"
stop 1
# The second block says where Ceph's own file system begins.
dd if=/dev/zero of=node1/osd/block bs=4096 seek=1 count=1 conv=notrunc status=none || cant_tell "no damage was done"
start 1
within 200 has_decided || cant_tell "the node neither failed nor recovered"
keeps_failing || exit 0
echo "the node tries its damaged OSD again and again"
exit 1
