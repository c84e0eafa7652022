#!/bin/bash
# A device loses an object's bytes beneath a running OSD, and `store status` still counts that copy.
# See journal/bugs/damage-counts-as-copy.md.
tidelock=$(realpath "$1") programs=$(realpath "$(dirname "$0")/../../../programs") folder=$(mktemp -d) network=127.197.$(($$ % 250))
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
put() {
  curl -sf --noproxy '*' --max-time 10 --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' -X PUT --data-binary @object "http://$network.2:7480/tidelock/saved"
}
# Through the OSD's own descriptor, as a device's changes are: inotify reports neither.
device() { echo "/proc/$(pgrep -P "${nodes[1]}" -x ceph-osd)/fd/0"; }
cant_tell() { echo "$1"; exit 2; }

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
eval "$("$tidelock" store variables plan.json)"
for node in 1 2 3; do start "$node"; done
within 150 is_whole || cant_tell "the store didn't start"
head -c 1M /dev/zero | tr '\0' x > object
within 60 put && within 60 is_whole || cant_tell "no write was confirmed"
python3 "$programs/tear_backup.py" "$(device)" || cant_tell "no damage was done"
within 60 is_whole || cant_tell "the store is not whole"
cp node1/osd/block copy || cant_tell "the disk can't be read"
python3 "$programs/tear_backup.py" copy 2> /dev/null && exit 0
echo "the status counts a copy whose bytes are gone"
exit 1
