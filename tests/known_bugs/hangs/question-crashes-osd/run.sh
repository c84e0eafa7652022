#!/bin/bash
# `store status` asks the OSDs for their groups' states while those peer, which can crash one.
# See journal/bugs/question-crashes-osd.md.
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.187.$(($$ % 250))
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
cant_tell() { echo "$1"; exit 2; }

cd "$folder" && "$tidelock" store plan plan.json "$network".{1..3} > /dev/null || cant_tell "no plan"
start 1 2 3
within 150 all_serve || cant_tell "the store didn't start"
for _ in 1 2 3; do
  (cd node1 && timeout 30 ceph -c ceph.conf osd down 0) &> /dev/null &
  for _ in {1..20}; do timeout 20 "$tidelock" store status plan.json &> /dev/null; done
  wait $!
done
grep -rqs --include='*.log' 'thread_name:admin_socket' node[123] || exit 0
echo "an OSD has crashed while it answered"
exit 1
