#!/bin/bash
# Runs have expired, and one bit of the journal rots, in no list of files. On a machine that is new to the store,
# `sweep SCENARIO --seeds 10 --verify` exits with 2, saying that the store "has lost the list of the files", which is
# whole. Fetch of an expired seed then exits with 4. The previous release repaired it, and so does leaving out the scenario.
# Promise: sweep --verify repairs the whole store, and fetch makes an expired run again.
# Cause: restore_unfounded_views makes each view with only the answers that this machine has confirmed, and an
# unchosen seed may see no others. Its failed dry run counts as another view.
# Fix: first try the run on the bundle alone, as a sweep with no scenario does.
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
printf '%s\n' 'general: { stop_time: 10s }' 'hosts: { a: { processes: [{ path: /usr/bin/perl, args: /scenario/app.pl }] } }' >a/s.yaml
echo 'open R, "/dev/urandom"; sysread R, $b, 1; $k = ord($b) % 3; open F, "/scenario/f$k"; print <F>' >a/app.pl
for k in 0 1 2; do echo $k >a/f$k; done
for store in control st; do
    t sweep a/s.yaml --store $store --seeds 1..9 && t collect $store --expire-after 0s || unsure sweep
    # That frame has only the seeds that were asked for.
    [ $store = control ] || rot st 'i == 1'
    XDG_CACHE_HOME=$W/home/new-$store t sweep a/s.yaml --store $store --seeds 10 --verify && continue
    [ $store = st ] && grep -q 'lost the list' out || unsure "repair of $store"
    echo "BUG: $(said)"; exit 1
done
t fetch st --seed 9 --out run || unsure fetch
echo gone
