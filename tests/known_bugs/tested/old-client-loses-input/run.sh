#!/bin/bash
# Users are upgraded last, so a client of 2d8b375 sweeps on upgraded keepers. Its guests read a file that a deleted store once had.
# While it uploads the other files (here it is paused; a slow link does the same), the keepers free that file. The sweep exits with 0,
# and the new store lacks an input: no bundle can be made of its finished run, no worker can add one, and the fleet is not whole.
# Cause: `Inputs::free` (crates/fleet/src/keeper/inputs/freeing.rs) runs every 15 s, and relies on a submitter that holds its files
# after naming them. An earlier client doesn't, and `fleet_clock_ms` refuses deletions only for earlier keepers.
# Fix: free no file that has been stored or asked for lately, or refuse a layer whose files are gone.
# It needs a build of 2d8b375 in $OLD_TIDELOCK.
. "$(dirname "$(realpath "$0")")/../../lib/alone.sh"
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v etcd >/dev/null || unsure "needs etcd"

# A small fleet of separate processes: kN is a keeper, sN a shelf and wN a worker.
cd "$W" || exit 2
declare -A running
PLAN=$W/plans/fleet.json
cleanup() { halt "${!running[@]}"; cd /; rm -rf "$W"; }
spawn() { local name=$1; shift; XDG_STATE_HOME=$W/state-$name setsid "$T" "$@" >>"$W/$name.log" 2>&1 </dev/null & running[$name]=$!; }
start() {
    local name
    for name; do case $name in
        k*) spawn "$name" fleet keeper "plans/keeper-$name.json" "$name" ;;
        s*) spawn "$name" fleet shelf "plans/shelf-$name.json" "$name" --keep-free-mib 1 ;;
        w*) spawn "$name" worker --fleet plans/worker.json --cache "$name" --jobs 2 ;;
    esac; done
}
halt() { local name; for name; do kill -KILL -- "-${running[$name]}"; wait "${running[$name]}"; unset "running[$name]"; done 2>/dev/null; sleep 0.3; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || return 1; sleep 0.3; done; }
await_whole() { within 90 t fleet status "$PLAN" || unsure "the fleet isn't whole: $(said 8)"; }
# found KEEPERS SHELVES [OPTIONS OF THE PLAN]
found() {
    local keepers=$(seq -f 'k%g' "$1") shelves=$(seq -f 's%g' "$2"); shift 2
    sites() { local it; for it in $1; do echo "$it=127.0.$2.${it#?}"; done | paste -sd,; }
    t fleet plan plans --keepers "$(sites "$keepers" 1)" --shelves "$(sites "$shelves" 2)" "$@" || unsure "no plans: $(said)"
    start $keepers $shelves; await_whole
}
sweep() { local store=$1 seeds=$2; shift 2; t sweep "${SCENARIO:-scenario/s.yaml}" --seeds "$seeds" --fleet "$PLAN" --store "$store" "$@"; }
finished() { timeout 100 "$T" results "$1" --fleet "$PLAN" --json 2>/dev/null | grep -c '"outcome"'; }
# A keeper's backup, as docs/servers.md describes it.
back_up() { local name; for name; do rm -rf "$name.backup"; mkdir "$name.backup"; cp -a "$name"/{journal,inputs,keeper-of-*} "$name.backup"; done; }
restore() { local name; for name; do rm -rf "$name"; cp -a "$name.backup" "$name"; done; }
printf 'general: { stop_time: 2s }\nhosts:\n  one:\n    processes: [{ path: /bin/echo, args: [hello] }]\n' >scenario/s.yaml

[ -x "$OLD_TIDELOCK" ] || unsure "no OLD_TIDELOCK"
found 1 2
printf 'general: { stop_time: 20s }\nhosts:\n  one:\n    processes: [{ path: /bin/sh, args: [-c, "cd %s; read x <small; head -c1 large"] }]\n' "$W/scenario" >scenario/s.yaml
has_small() { find k1/inputs -size 12345c | grep -q .; }
is_freed() { ! has_small; }
# attempt NAME CLIENT: succeeds if the new store has all its inputs.
attempt() {
    (echo "$1"; head -c 12345 /dev/zero) | head -c 12345 >scenario/small
    echo >scenario/large
    sweep before-$1 1..1 && has_small && t fleet delete "$PLAN" before-$1 && within 30 is_freed || unsure "$(said)"
    head -c 150M /dev/urandom >scenario/large
    T=$2 spawn client sweep scenario/s.yaml --seeds 1..1 --rerun-percent 0 --fleet "$PLAN" --store $1
    local end=$((SECONDS + 60)) client=${running[client]}
    until has_small; do ((SECONDS < end)) || unsure "nothing is uploaded"; done
    kill -STOP $client
    within 40 is_freed || unsure "the client was paused too late"
    kill -CONT $client
    wait $client || unsure "the sweep has failed: $(tail -3 client.log)"
    unset 'running[client]'
    [ "$(finished $1)" = 1 ] || unsure "no result"
    t fetch $1 --fleet "$PLAN" --seed 1 --out $1.run --bundle $1.bundle
}
attempt new "$T" || unsure "control: $(said)"
t fleet delete "$PLAN" new && within 30 is_freed || unsure "$(said)"
attempt old "$OLD_TIDELOCK" && gone "the store has its inputs"
answer=$(said)
t fleet status "$PLAN"
grep -q 'lacks inputs' "$W/out" || unsure "$answer"
bug "the sweep exited with 0, and: $answer; $(grep 'lacks inputs' "$W/out")"
