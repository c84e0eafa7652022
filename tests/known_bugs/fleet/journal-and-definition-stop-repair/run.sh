#!/bin/bash
# If one bit of the journal and the definition in inputs/ are both damaged, `sweep SCENARIO --verify` fails for ever
# and advises itself, and none of the intact runs can be listed or fetched. Either harm alone is repaired.
# Promise: sweep --verify mends the journal and restores inputs.
# Cause: repair_journal calls Sweep::find, which reads the definition. Only Sweep::propose restores that, and it needs a whole journal.
# Fix: give repair_journal the proposal, and restore the definition first if its hash is that of the sweep.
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
for store in journal definition both; do
    sweep="sweep a/s.yaml --store $store --seeds 1..3"
    t $sweep || unsure sweep
    [ $store = definition ] || rot $store 'i == 1'
    file=$(grep -l '"course"' $store/inputs/*) || unsure "no definition"
    [ $store = journal ] || { sed 's/course/cours_/' "$file" >new; mv new "$file"; }
    t $sweep --verify || t $sweep --verify; repair=$(said)
    t fetch $store --seed 1 --out $store.run && continue
    [ $store = both ] || unsure "control $store"
    echo "BUG: no run can be fetched, and the repair says: $repair"; exit 1
done
echo gone
