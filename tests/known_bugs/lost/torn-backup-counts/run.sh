#!/bin/bash
# A node is restored from a copy that was made while it ran, which has an object's record but not its bytes.
# `store status` counts that object's copy. See journal/bugs/torn-backup-counts.md.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.196.$(($$ % 250))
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
  curl -sf --noproxy '*' --max-time 10 -X PUT --data-binary @object --aws-sigv4 "aws:amz:$AWS_REGION:s3" \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
    "http://$network.2:7480/tidelock/saved"
}
cant_tell() { echo "$1"; exit 2; }

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
eval "$("$tidelock" store variables plan.json)"
for node in 1 2 3; do start "$node"; done
within 200 is_whole || cant_tell "the store didn't start"
head -c 1048576 /dev/zero | tr '\0' x > object
within 100 put || cant_tell "no write was confirmed"
stop 1
cp -a node1 backup || cant_tell "no backup was made"

# The copier passed the object's blocks before they were written, and Ceph's log afterwards.
python3 - backup/osd/block << 'END' || cant_tell "the backup wasn't torn"
import os, sys
disk = os.open(sys.argv[1], os.O_RDWR)
for offset in range(0, 1 << 30, 4096):
    if os.pread(disk, 4096, offset) == b"x" * 4096:
        os.pwrite(disk, bytes(4096), offset)
END
rm -rf node1 && mv backup node1
start 1
within 200 is_whole || cant_tell "the store didn't recover"
stop 1
has_checked() { (cd node1 && ceph-bluestore-tool fsck --deep 1 --path osd) > checked 2>&1; grep -q '^fsck s' checked; }
within 30 has_checked || cant_tell "the disk couldn't be checked"
grep -q 'saved.*error during read' checked || exit 0
echo "all copies are said to be there, though one of them can't be read"
exit 1
