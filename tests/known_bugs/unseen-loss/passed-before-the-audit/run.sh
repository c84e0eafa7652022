#!/bin/bash
# Every shelf is away, and has lost its disk. `fleet status` says that no copy counts, and yet
# `results` shows the seed as finished, with no warning.
tidelock=$(readlink -f "$1")
folder=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$folder"' EXIT
cd "$folder" || exit 2
export XDG_CACHE_HOME=$folder/cache XDG_STATE_HOME=$folder/state

status_says() {
    for _ in $(seq 600); do
        "$tidelock" fleet status plans/fleet.json 2>&1 | grep "$1" >/dev/null && return
        sleep 0.2
    done
    echo "the status never said: $1"
    exit 2
}

net=127.$((1 + RANDOM % 254)).$((RANDOM % 256))
"$tidelock" fleet plan plans --keepers "$net.1" --shelves "$net.1,$net.2" >/dev/null || exit 2
"$tidelock" fleet keeper plans/keeper-a.json a 2>a.log &
shelves=()
for shelf in s1 s2; do
    "$tidelock" fleet shelf "plans/shelf-$shelf.json" $shelf 2>$shelf.log &
    shelves+=($!)
done
status_says "the fleet is whole"
echo 'hosts: { a: { processes: [{ path: /bin/true }] } }
general: { stop_time: 1s }' >s.yaml
"$tidelock" sweep s.yaml --seeds 1 --rerun-percent 0 --fleet plans/fleet.json --store one || exit 2

kill "${shelves[@]}"
wait "${shelves[@]}"
rm -r s1 s2
status_says "have 0 copies that count"
shown=$("$tidelock" results one --fleet plans/fleet.json 2>&1)
echo "$shown"
[[ $shown != *passed* || $shown == *cop[yi]* ]]
