#!/bin/bash
# An old disk meets two empty ones, and a confirmed write stays lost once a disk that has it is back.
# See journal/bugs/stale-disk-first-loses-group.md. Only the OSDs' disks are taken away, so that three nodes are enough.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.181.$(($$ % 250))
declare -A nodes
stop() { for node; do kill -KILL -- "-${nodes[$node]}"; wait "${nodes[$node]}"; unset "nodes[$node]"; done; sleep 1; } 2> /dev/null
trap 'stop "${!nodes[@]}"; rm -rf "$folder"' EXIT
start() {
  for node; do
    : > "log$node"
    setsid setpriv --pdeathsig KILL "$tidelock" store serve plan.json "node$node" \
      --address "$network.$node" --size-gib 1 --frugal > "log$node" 2>&1 &
    nodes[$node]=$!
  done
}
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 1; done
}
all_serve() { (($(grep -lE '(^|[: ])serving$' log[123] | wc -l) == 3)); }
s3() {
  curl -s --noproxy '*' --max-time 20 --aws-sigv4 "aws:amz:$AWS_REGION:s3" --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" \
    -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "${@:3}" "http://$network.$1:7480/tidelock$2"
}
cant_tell() { echo "$1"; exit 2; }

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
eval "$("$tidelock" store variables plan.json)"
start 1 2 3
within 150 all_serve || cant_tell "the store didn't start"
stop 1
within 100 s3 2 /saved -f -X PUT --data-binary saved || cant_tell "no write was confirmed"
stop 2 3
mv node2/osd own2 && mv node3/osd own3 || cant_tell "the disks weren't taken away"
start 1 2 3
is_answered() { s3 1 /saved > answer; grep -q 'NoSuchKey\|^saved$' answer; }
within 150 all_serve && within 60 is_answered || cant_tell "the store didn't go on with the old disk"

stop 2 3
rm -rf node[23]/osd && mv own2 node2/osd && mv own3 node3/osd || cant_tell "the disks weren't given back"
start 2 3
within 150 all_serve && within 60 is_answered || cant_tell "the store didn't go on with its own disks"
grep -q NoSuchKey answer || exit 0
echo "a confirmed write is denied, though both disks that had it are back"
exit 1
