#!/bin/bash
# What goes wrong: `diff -r db0/data db1/data` fails replicas that agree, since the copy now has each host's unchanged data/myid
#   (the manual's own example of `files`). The earlier release passed. The manual states the new rule, so this is its price.
# Promise: a correct scenario passes, or the changelog says what its owner must do.
# Cause: filesystem/unchanged.rs gives a checker the files that the host left as they were installed.
# Fix: probably none but a line under "What you must do"; then retire this script.
T=$(realpath "${1:?usage: run.sh PATH/TO/tidelock}") && W=$(mktemp -d) || exit 2
trap 'rm -rf "$W"' EXIT
cd "$W" && mkdir p home || exit 2
export HOME=$W/home XDG_CACHE_HOME=$W/home/cache XDG_STATE_HOME=$W/home/state
t() { timeout 100 "$T" "$@" >out 2>&1; rc=$?; }
unsure() { head out; echo "can't tell: $*"; exit 2; }
bug() { tail -n 5 out; echo "BUG: $*"; exit 1; }
gone() { echo "ok: $*"; exit 0; }
try() { cat >p/$1.yaml <<END
general: { stop_time: 5s }
hosts:
  db: { count: 2, files: { data/myid: { text: '$2' } }, processes: [{ path: sh, args: [-c, 'echo x >data/ledger'] }] }
checks: [{ run: diff -r db0/data db1/data }]
END
t run p/$1.yaml --out $1.run; }
try control 1; [ $rc = 0 ] || unsure "the control fails"
try own '{index+1}'; [ $rc = 0 ] && gone "it passes"
grep -q myid out && bug "it fails"
unsure "status $rc"
