#!/bin/bash
# A node is killed while writes go through its gateway, and a listing with a delimiter then names folders that hold nothing.
# See journal/bugs/dead-write-lists-folder.md.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.183.$(($$ % 250))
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
s3 2 '/d[1-300]/x' -Z --parallel-immediate --parallel-max 40 -X PUT --data-binary saved &> /dev/null &
writer=$!
for _ in {1..200}; do s3 1 /d5/x -f --max-time 1 -o /dev/null && break; sleep .02; done
stop 2
wait "$writer"
within 100 s3 1 '?delimiter=%2F&list-type=2' -f -o folders && within 60 s3 1 '?list-type=2' -f -o flat || cant_tell "no listing"
empty=$(comm -13 <(grep -o '<Key>[^/]*' flat | cut -c6- | sort) <(grep -o '<Prefix>d[^/]*' folders | cut -c9- | sort) | wc -l)
((empty > 0)) || exit 0
echo "$empty folders are listed that hold no object"
exit 1
