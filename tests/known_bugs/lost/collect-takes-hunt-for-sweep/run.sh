#!/bin/bash
# A hunt's batch is damaged, and a sweep asks for just its first and its last seed. `collect` then deletes it, and `verify` passes.
tidelock=$(realpath "$1") folder=$(mktemp -d)
trap 'rm -rf "$folder"' EXIT
cant_tell() { echo "$1"; exit 2; }
cd "$folder" && export XDG_CACHE_HOME=$folder/cache
echo '{ general: { stop_time: 9s }, hosts: { a: { processes: [{ path: echo }] } } }' > scenario.yaml
call() { timeout 300 "$tidelock" "$@" --store store --jobs 2 > said 2>&1; }
call hunt scenario.yaml --runs 900 || cant_tell "no store"
batch=$(ls store/batches/0 | awk -F. '$3 > $1 + 1' | head -1)
[ "$batch" ] || cant_tell "no batch"
truncate -s -1 "store/batches/0/$batch"
call sweep scenario.yaml --chaos --seeds "$(cut -d. -f1,3 --output-delimiter=, <<< "$batch")" --verify; repaired=$?
"$tidelock" collect store
"$tidelock" verify store > /dev/null || { echo "verify still reports it"; exit 0; }
finished=$("$tidelock" results store --json 2> /dev/null | wc -l)
((finished == 900)) && exit 0
echo "sweep --verify exited with $repaired, and verify with 0, but only $finished of 900 runs are left"
exit 1
