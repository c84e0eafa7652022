#!/bin/bash
# One rotten bit takes the result of an expired seed that had a rerun. `sweep --screen --verify` then runs that seed
# for ever, and the journal grows. So does every later `sweep --screen` of it.
# Promise: sweep --verify mends the journal and runs again what was lost; nothing hangs.
# Cause: History::results hides a screened pass behind any exact result, here the rerun. History::state counts no
# rerun as a result, so the seed stays pending however often it is screened.
# Fix: do not screen a run that has an exact result (History::policy), or count a lone rerun as screened.
T=$(realpath "${1:?give the path of tidelock}"); W=$(mktemp -d) || exit 2
trap 'cd /; rm -rf "$W"' EXIT; cd "$W" || exit 2
export HOME=$W/home XDG_CACHE_HOME=$W/home/cache XDG_STATE_HOME=$W/home/state TMPDIR=$W/tmp
mkdir -p home tmp a
t() { timeout "${LIMIT:-40}" "$T" "$@" >out 2>&1 </dev/null; rc=$?; return $rc; }
said() { grep -v '^  help' out | tail -2 | tr '\n' ' ' | cut -c1-300; }
unsure() { echo "can't tell: $*: $(said)"; exit 2; }
# rot STORE TEST: flips one bit in each frame of facts for which TEST holds. f is its bytes, and i counts from 0.
rot() { python3 - "$1/ledger.journal" "$2" <<'P' || unsure "no such frame"
import sys
b = bytearray(open(sys.argv[1], "rb").read()); o, i, hits = b.index(b"\n") + 1, 0, 0
while o < len(b):
    f = bytes(b[o : o + 24 + int.from_bytes(b[o + 4 : o + 8], "little")]); o += len(f)
    if f[3:4] == b"r":
        if eval(sys.argv[2]): b[o - 1] ^= 1; hits += 1
        i += 1
open(sys.argv[1], "r+b").write(b); sys.exit(not hits)
P
}
printf '%s\n' 'general: { stop_time: 10s }' "hosts: { a: { processes: [{ path: /bin/sh, args: [-c, 'cd /scenario; . ./conf'] }] } }" >a/s.yaml
echo 'exit 0' >a/conf
for percent in 0 100; do
    sweep="sweep a/s.yaml --store st$percent --seeds 1"
    t $sweep --rerun-percent $percent || unsure sweep
    t collect st$percent --expire-after 0s || unsure expiry
    # After the name, the seeds, the offer and the list of files comes the result.
    rot st$percent 'i == 4'
    LIMIT=10 t $sweep --screen --verify && continue
    size=$(stat -c %s st$percent/ledger.journal)
    [ $percent = 100 ] && [ $rc = 124 ] && [ "$size" -gt 8000 ] || unsure "repair with $percent% reruns"
    echo "BUG: one seed is still being run after 10 s, and the journal has $size bytes"; exit 1
done
echo gone
