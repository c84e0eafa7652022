#!/bin/bash
# What goes wrong: if the scenario's folder is the home directory, the first sweep makes `.local` there for its receipts. A guest that
#   lists that folder gets another digest from then on.
# Promise: Tidelock's own files never change what a guest sees.
# Cause: only `.local/state/tidelock` is hidden. Its parents can't be, since other programs will put files there.
tidelock=$(realpath "$1") && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
export HOME=$work/home XDG_CACHE_HOME=$work/cache XDG_STATE_HOME=$work/state
mkdir "$HOME" && cd "$HOME" || exit 2
echo '{ general: { stop_time: 5s }, hosts: { h: { processes: [{ path: ls, args: -a /scenario }] } } }' > s.yaml
digest() { "$tidelock" run s.yaml --out "../$1" 2> /dev/null | grep -oE '[0-9a-f]{64}'; }
after_sweep() { "$tidelock" sweep s.yaml --seeds 1 --store "../$1.store" > /dev/null 2>&1; digest "$1"; }
first=$(digest first) && [ "$(after_sweep control)" = "$first" ] || { echo "the control has two digests"; exit 2; }
unset XDG_STATE_HOME
later=$(after_sweep later) || exit 2
[ "$later" = "$first" ] || { echo "the first sweep changes the digest"; exit 1; }
