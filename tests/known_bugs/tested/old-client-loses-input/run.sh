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

. "$HERE/../lib/fleet.sh"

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
