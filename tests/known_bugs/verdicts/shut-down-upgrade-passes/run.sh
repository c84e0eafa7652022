#!/bin/bash
# What goes wrong: a sweep of an upgrade to /bin/false passes with 'upgrade in 2' if the server's shutdown_time comes while
#   the old version is stopping, or came before the upgrade. The new version never ran.
# Promise: a sweep in which no seed gets the last host ready with the new version fails.
# Cause: supervisor/readiness.rs, outcome_of_wait, answers Done for ShutDown if was_ever_ready, which the old version has set.
# Fix: for AwaitUpgraded, count only readiness since the version was installed.
T=$(realpath "${1:?usage: run.sh PATH/TO/tidelock}") && W=$(mktemp -d) || exit 2
trap 'rm -rf "$W"' EXIT
cd "$W" && mkdir p home || exit 2
export HOME=$W/home XDG_CACHE_HOME=$W/home/cache XDG_STATE_HOME=$W/home/state
simulate() { cat >p/s.yaml; rm -rf run; timeout 100 "$T" run p/s.yaml --out run "$@" >out 2>&1; rc=$?; }
unsure() { head out; echo "can't tell: $*"; exit 2; }
bad=0
try() {
  cat >p/s.yaml <<END
general: { stop_time: 100s }
hosts:
  db:
    versions: { next: { path: "false" } }
    processes: [{ path: bash, args: [-c, 'trap "sleep 9; exit 0" TERM; echo up; sleep 1d & wait'], ready: { prints: up }, shutdown_time: $1s }]
faults: [{ do: upgrade, to: next, at: 20s }]
END
  timeout 100 "$T" sweep p/s.yaml --seeds 1..2 --jobs 1 --store store$1 >out 2>&1; rc=$?
}
try 60; [ $rc = 1 ] || unsure "the control doesn't fail"
for at in 25 15; do
  try $at
  case $rc in 0) echo "BUG: passes with a shutdown at $at s: $(grep struck out)"; bad=1 ;; 1|2) ;; *) unsure "status $rc" ;; esac
done
exit $bad
