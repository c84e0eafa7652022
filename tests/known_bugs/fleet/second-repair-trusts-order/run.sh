#!/bin/bash
# A repair restores a damaged list of files. The runs expire, and the restored list rots too. The second
# `sweep --verify` and `verify` exit with 0 without the list, and `fetch` brands each seed NONDETERMINISTIC for good.
# Promise: a repair restores inputs, and fetch makes an expired run again with its old digest.
# Cause: make_up_for_lost_layers trusts every result before the first damage, since "so did their layers". But a
# repair appends restored layers after the results that rest on them.
# Fix: trust no result by its place once a journal has been mended, or record which layers a view needs.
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
for store in control st; do
    sweep="sweep a/s.yaml --store $store --seeds 1..3 --rerun-percent 0"
    t $sweep || unsure sweep
    # The control has no first repair.
    if [ $store = st ]; then rot st 'b"/conf" in f'; t $sweep --verify || unsure "first repair"; fi
    t collect $store --expire-after 0s || unsure expiry
    rot $store 'b"/conf" in f'
    t $sweep --verify && t verify $store || unsure "repair of $store"
    t fetch $store --seed 2 --out $store.run && continue
    [ $store = st ] && grep -q NONDETERM out || unsure "fetch from $store"
    echo "BUG: after a repair and a verify that passed: $(said)"; exit 1
done
echo gone
