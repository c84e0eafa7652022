#!/bin/bash
# What goes wrong: a program compares a shared folder's time with a file's, and doesn't see that another host has just removed a file in it.
# Promise: compose.md (a run in which one copy misses a change is stopped with SharedVolume).
. "$(dirname "$0")/../lib/common.sh"

# Why no run stops: `test -d` makes the same call.
mkdir data && touch data/old
simulate shared <<'G'
general: { stop_time: 9s }
host_option_defaults: { latency: 3s }
hosts:
  a:
    files: { /v: { bind: data, shared: v } }
    processes: [{ path: sh, args: [-c, 'sleep 2; rm /v/old'] }]
  b:
    files: { /v: { bind: data, shared: v } }
    processes: [{ path: sh, args: [-c, 'touch mark; sleep 4; test /v -nt mark || exit 7'] }]
G
grep -q SharedVolume <<< "$said" && gone "the run stops"
[ $status = 0 ] && gone "the other host sees it"
grep -q 'exited with 7' <<< "$said" && bug "the folder's time stood still"
unsure "exit $status"
