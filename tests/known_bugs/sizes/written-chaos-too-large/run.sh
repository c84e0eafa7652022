#!/bin/bash
# `trace scenario` of the chaotic Driftnet, with its bug fixed and 45 s long, exits with 0 and prints a scenario that `run`
# refuses: "event count 20000001 exceeds the limit of 20000000 … check the indentation". It has 1.56 million faults, and the
# limit is near 1.15 million, which the example itself comes within 2% of in its own 30 s. To print those 164 MB it takes 8 GB,
# for a run that took 3 GB and whose trace has 250 MB. This script needs that much memory, and the Driftnet's release build.
# Cause: scenario/src/document/yaml.rs, MAX_EVENTS, counts a flat document's events as it does those of aliases, and
# `trace scenario` never asks whether its output can be read. It also builds the whole document before it prints any.
# Fix: let the budget grow with the text's length, so that it limits only aliases; and print strike by strike.
. "$(dirname "$0")/../../lib/common.sh"
programs=$TIDELOCK_SOURCE/target/release
[ -x "$programs/driftnet-relay" ] || unsure "the Driftnet is not built"
cp "$programs"/driftnet-{relay,client} .
attempt() {
    sed "s#\.\./\.\./target/release#.#; s/--credit-delay-us 80/& --fix-stall/; s/stop_time: .*/stop_time: $1/" \
        "$TIDELOCK_SOURCE/examples/driftnet/chaos.yaml" > s.yaml
    LIMIT=300 t run s.yaml --out "$W/$1.run" || unsure "the run failed: $(said 2)"
    digest=$(grep '^digest' "$W/out")
    timeout 300 "$T" trace scenario "$W/$1.run" > written.yaml 2>"$W/out"; rc=$?
    [ $rc = 0 ] || return
    LIMIT=600 t run written.yaml --digest-only --out "$W/$1-again.run" && grep -qx "$digest" "$W/out"
}
attempt 2s || unsure "the control failed: $(said 2)"
attempt 45s && gone "the written scenario has the same digest"
[ -s written.yaml ] || { [ $rc = 2 ] && gone "it refuses to print it: $(said 2)"; unsure "status $rc: $(said 2)"; }
grep -q 'too large' "$W/out" || unsure "status $rc: $(said 2)"
bug "run refuses the $(grep -c 'do:' written.yaml) faults that trace scenario wrote: $(grep -m1 '^error' "$W/out")"
