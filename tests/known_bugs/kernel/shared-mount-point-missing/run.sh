#!/bin/bash
# What goes wrong: one host has a mount inside a shared volume, and the others lack the empty folder that an engine makes for it.
# Promise: compose.md (a run in which one copy misses a change is stopped with SharedVolume).
. "$(dirname "$0")/../lib/common.sh"

mkdir data && touch data/old
simulate shared <<'G'
general: { stop_time: 9s }
hosts:
  a:
    files: { /v: { bind: data, shared: v }, /v/own: { type: tmpfs } }
    processes: [{ path: sh, args: [-c, 'true'] }]
  b:
    files: { /v: { bind: data, shared: v } }
    processes: [{ path: sh, args: [-c, 'sleep 2; test -d /v/own || exit 7'] }]
G
grep -q SharedVolume <<< "$said" && gone "the run stops"
[ $status = 0 ] && gone "the other host sees it"
grep -q 'exited with 7' <<< "$said" && bug "the mount point is missing"
unsure "exit $status"
