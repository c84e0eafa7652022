#!/bin/bash
# What goes wrong: a shelf has a copy that the ledger never heard of, as when its worker died before the commit.
#   Neither `collect` nor the audit deletes it.
# Fix: none that is known to be safe; see journal/bugs/orphan-copies-stay.md.
. "$(dirname "$(realpath "$0")")/../lib/fleet.sh"

mkdir project
echo '{ general: { stop_time: 1s }, hosts: { a: { processes: [{ path: /bin/date }] } } }' > project/s.yaml
plan 127.0.1.1 127.0.1.1,127.0.1.2; up a s1 s2; whole
t sweep project/s.yaml --seeds 1 --store s $F || unsure "$(said)"
copy=$(find s1/blobs -type f | head -1)
orphan=${copy%.*}.00000000000000000000000000000001
cp "$copy" "$orphan" && touch -d '1 year ago' "$orphan" || unsure "no copy"
t collect s $F && t fleet audit plans/fleet.json || unsure "$(said)"
[ -e "$orphan" ] || gone "it was deleted"
bug "the copy stays"
