#!/bin/bash
# Node 3 is down for a while. Nodes 1 and 2 then have their `mon` moved away, and all three start. Node 2 is killed as they pass the gate,
# and restarted 20 s later. Nothing was ever restored, but it is kept out for a different history.
cant_tell() { echo "$1"; exit 2; }
tidelock=$(realpath "$1") folder=$(mktemp -d) network=127.210.$(($$ % 250))
declare -A nodes
stop() { for n; do kill -KILL -- "-${nodes[$n]}"; wait "${nodes[$n]}"; unset "nodes[$n]"; done; sleep 1; } 2> /dev/null
start() {
  for n; do
    setsid setpriv --pdeathsig KILL "$tidelock" store serve plan.json "node$n" \
      --address "$network.$n" --size-gib 1 --frugal >> "log$n" 2>&1 &
    nodes[$n]=$!
  done
}
trap 'stop "${!nodes[@]}"; rm -rf "$folder"' EXIT
within() {
  local end=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < end)) || return 1; sleep 1; done
}
is_whole() { "$tidelock" store status plan.json > status 2>&1; }
# ask NODE KEY [curl's options] prints the HTTP status, and leaves the body in `body`.
ask() {
  curl -s -o body -w '%{http_code}' --noproxy '*' --max-time "${patience:-20}" --aws-sigv4 "aws:amz:$AWS_REGION:s3" \
    --user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
    "${@:3}" "http://$network.$1:7480/tidelock/$2"
}
put() { [ "$(ask "$1" "$2" -X PUT --data-binary "$2")" = 200 ]; }
plan() {
  cd "$folder" && "$tidelock" store plan plan.json $(seq -f "$network.%g" "$1") > /dev/null || cant_tell "no plan"
  eval "$("$tidelock" store variables plan.json)"
}
say() { echo "[$SECONDS s] $*"; }
save() { for i in $(seq "$2"); do within 60 put 1 "$1-$i" || cant_tell "a write wasn't confirmed"; done; }
whole() { within 300 is_whole || cant_tell "the store isn't whole $1: $(cat status)"; say "whole $1"; }
plan 3; start 1 2 3; whole "at first"; save a 5
stop 3; save b 5; stop 1 2; rm -rf node[12]/mon log?
start 1 2 3
for _ in {1..3000}; do cat log[13] | grep -c joining | grep -q 2 && break; sleep .02; done
stop 2; sleep 20; start 2
has_all() { for key in {a,b}-{1..5}; do [ "$(patience=5 ask 1 "$key")" = 200 ] || return; done; }
is_well() { is_whole && has_all; }
within 80 is_well && { say "all writes are served"; exit 0; }
say "the status:"; cat status; echo "a confirmed write gets $(patience=5 ask 1 b-1)"
grep -q 'different histories' status && exit 1
exit 2
