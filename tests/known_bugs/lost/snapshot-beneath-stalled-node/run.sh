#!/bin/bash
# A node's own process is stalled from a snapshot of its disk until the return to it, while its daemons go on.
# `store status` then counts copies that the disk has lost. See journal/bugs/snapshot-beneath-stalled-node.md.
# Writes through the OSD's own descriptor stand in for the device, since inotify reports neither.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.198.$(($$ % 250))
restore=$(realpath "$(dirname "$0")/../../../programs/restore_by_mapping.py")
declare -A nodes
trap '{ for id in "${nodes[@]}"; do kill -KILL -- "-$id"; wait "$id"; done; } 2> /dev/null; rm -rf "$folder"' EXIT
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 1; done
}
is_whole() { "$tidelock" store status plan.json > /dev/null 2>&1; }
put() {
  curl -sf --noproxy '*' --max-time 10 -X PUT --data-binary saved --aws-sigv4 "aws:amz:$AWS_REGION:s3" \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
    "http://$network.2:7480/tidelock/saved"
}
cant_tell() { echo "$1"; exit 2; }

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
eval "$("$tidelock" store variables plan.json)"
for node in 1 2 3; do
  setsid setpriv --pdeathsig KILL "$tidelock" store serve plan.json "node$node" \
    --address "$network.$node" --size-gib 1 --frugal > "log$node" 2>&1 &
  nodes[$node]=$!
done
within 200 is_whole || cant_tell "the store didn't start"
for child in $(cat "/proc/${nodes[1]}"/task/*/children); do
  grep -qsx ceph-osd "/proc/$child/comm" && osd=$child
done
[ "$osd" ] || cant_tell "no OSD was found"

kill -STOP "${nodes[1]}" "$osd"
cp node1/osd/block snapshot
kill -CONT "$osd"
within 100 put || cant_tell "no write was confirmed"
kill -STOP "$osd"
python3 "$restore" snapshot "/proc/$osd/fd/0" < /dev/null > /dev/null || cant_tell "the disk didn't go back"
kill -CONT "${nodes[1]}" "$osd"

within 200 is_whole || cant_tell "the store didn't recover"
[ "$(grep -c "joining" log1)" = 1 ] || exit 0
echo "all copies are said to be there, though a disk has gone back and has not passed the gate"
exit 1
