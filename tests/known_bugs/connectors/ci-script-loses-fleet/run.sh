#!/bin/bash
# Given `--fleet` (with `--end-with-submitter`, as the manual advises for CI), hunt.sh and the action make the whole hunt, and then exit with 4 where
# it has passed. After a failure they leave no report, no JUnit and no bundle. They say that the store is kept in a folder that doesn't exist.
# Cause: docs/deploy/hunt.sh passes only `--known` on to `report`, `results` and `fetch`, and gives the fleet a temporary path as the store's name.
# Fix: pass `--fleet` on too, with a proper name; or refuse it before the hunt begins.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
script=${TIDELOCK_SOURCE:?}/docs/deploy/hunt.sh
"$T" cluster "$W/cluster" --workers 1 > "$W/cluster.log" 2>&1 &
cluster=$!
trap 'kill $cluster; wait; cleanup' EXIT
for _ in $(seq 60); do t fleet status "$W/cluster/fleet.json" && break; sleep 1; done
for program in true false; do printf 'general: { stop_time: 5s }\nhosts: { a: { processes: [{ path: "%s" }] } }\n' $program > $program.yaml; done
fleet=(--fleet "$W/cluster/fleet.json" --end-with-submitter)
ci() { TIDELOCK=$T timeout 100 "$script" "$1.yaml" "$W/$2" --runs 3 "${@:3}" > "$W/out" 2>&1; rc=$?; }
t hunt true.yaml --runs 3 "${fleet[@]}" || unsure "a hunt on the fleet gives $rc: $(said)"
ci false control; [ $rc = 1 ] && [ -e "$W/control/failure.bundle" ] || unsure "with no fleet the script gives $rc: $(said)"
ci true passing "${fleet[@]}"; passing=$rc
[ $rc = 2 ] && grep -q -- --fleet "$W/out" && gone "refused: $(said)"
ci false failing "${fleet[@]}"
[ $passing = 0 ] && [ $rc = 1 ] && [ -e "$W/failing/failure.bundle" ] && [ -e "$W/failing/results.xml" ] && gone "it works"
bug "a hunt that passes gives $passing, and one that fails leaves $(ls "$W/failing" | wc -l) files"
