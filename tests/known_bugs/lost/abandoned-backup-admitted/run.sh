#!/bin/bash
# All nodes are restored. Then one gets a later backup, of the history that was given up, without `mon`.
# All start together, and another lacks `mon` too, so there is no quorum to ask, and the backup's OSD is let in.
# See journal/bugs/abandoned-backup-admitted.md.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.182.$(($$ % 250))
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
stop 1 2 3
mkdir monday && cp -a node[123] monday || cant_tell "no backup was made"
start 1 2 3
within 150 all_serve && within 60 s3 2 /saved -f -X PUT --data-binary abandoned || cant_tell "the store didn't go on"
stop 1 2 3
mv node1 tuesday && rm -rf node[23] && mv monday/* . || cant_tell "the nodes weren't restored"
start 1 2 3
within 150 all_serve && within 60 s3 2 /saved -f -X PUT --data-binary saved || cant_tell "the restored store didn't go on"

stop 1 2 3
rm -rf node1 node2/mon tuesday/mon && mv tuesday node1 || cant_tell "the node wasn't restored"
start 1 2 3
within 150 grep -q 'different histories\|comparing its disk' log1 || cant_tell "the node was neither let in nor kept out"
grep -q 'different histories' log1 && exit 0
echo "a disk of a history that was given up has passed the gate"
exit 1
