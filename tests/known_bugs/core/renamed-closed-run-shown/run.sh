#!/bin/bash
# What goes wrong: a run folder beside the scenario that this user may not enter is shown to guests, if it lacks Tidelock's extended
#   attribute, as a plain copy does, and its name doesn't end in .run or .store.
#   A guest that lists the folder then gets another digest than it got while the copy was open.
# Promise: one digest for any user; run folders are hidden from guests.
# Cause: `Folder::is_ours` in crates/inputs/src/folder.rs has nothing else to go by. journal/bugs/closed-run-shown.md has what was tried.
tidelock=$(realpath "$1") && work=$(mktemp -d) || exit 2
trap 'chmod -R u+rwx "$work"; rm -rf "$work"' EXIT
export XDG_CACHE_HOME=$work/cache
mkdir "$work/s" && cd "$work/s" || exit 2
echo '{ general: { stop_time: 5s }, hosts: { h: { processes: [{ path: ls, args: /scenario }] } } }' > s.yaml
[ "$(id -u)" = 0 ] && limit=--bounding-set=-dac_override,-dac_read_search
digest() { setpriv $limit "$tidelock" run s.yaml --out "../$1" 2> /dev/null | grep -oE '[0-9a-f]{64}'; }
first=$(digest first) && cp -r ../first backup && [ "$(digest open)" = "$first" ] || { echo "the control has two digests"; exit 2; }
chmod 000 backup
closed=$(digest closed) || exit 2
[ "$closed" = "$first" ] || { echo "a closed copy of a run changes the digest"; exit 1; }
