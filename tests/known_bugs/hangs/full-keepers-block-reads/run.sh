#!/bin/bash
# The only keeper's disk is full. Its journal is whole, and yet `results` gets no answer.
tidelock=$(readlink -f "$1")
folder=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null; wait; umount "$folder/a"; rm -rf "$folder"' EXIT
cd "$folder" || exit 2
export XDG_CACHE_HOME=$folder/cache XDG_STATE_HOME=$folder/state
mkdir a && mount -t tmpfs -o size=256m,mode=700 none a || exit 2

net=127.$((1 + RANDOM % 254)).$((RANDOM % 256))
"$tidelock" fleet plan plans --keepers "$net.1" --shelves "$net.1,$net.2" >/dev/null || exit 2
start() { "$tidelock" fleet keeper plans/keeper-a.json a 2>>a.log & }
answers() { timeout "$1" "$tidelock" results one --fleet plans/fleet.json 2>&1 | grep "holds no sweep"; }

start
answers 120 || exit 2
kill $!
wait
rm -rf a/etcd
cat /dev/zero >a/ballast 2>/dev/null
start
answers 15
