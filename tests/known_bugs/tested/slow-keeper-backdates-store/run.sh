#!/bin/bash
# A single keeper's date is 8 days behind for a while (a restored VM, a dead clock battery), and is then put right. A store that was swept
# meanwhile is noted as idle since that wrong date. The step suspends the retention, and the owner sets the same 7 days again, as `fleet status`
# and the manual ask, with all clocks right. That deletes the store at once, though `fleet stores` shows it as last used seconds ago.
# The same happens if the retention is first set later. 0.11.0 kept the store, since it went by the submitter's and the worker's dates.
# One start with such a date also backdates the stores that 0.11.0 left in those 8 days, unused, since their recorded dates then lie in the future.
# Cause: `idle_since_ms` (crates/fleet/src/audit/retention.rs) takes `Note::Idle` alone. A doubt suspends the retention, but leaves the notes
# that the wrong clock made.
# Fix: take the latest of the note and the recorded dates that are not in the future, or have a doubt void all earlier notes.
. "$(dirname "$(realpath "$0")")/../../lib/alone.sh"
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v etcd >/dev/null || unsure "needs etcd"

# A small fleet of separate processes: k1 is a keeper, sN a shelf and w1 a worker.
cd "$W" || exit 2
declare -A running
PLAN=$W/plans/fleet.json
cleanup() { halt "${!running[@]}"; cd /; rm -rf "$W"; }
spawn() { local name=$1; shift; XDG_STATE_HOME=$W/state-$name setsid $UNDER "$T" "$@" >>"$W/$name.log" 2>&1 </dev/null & running[$name]=$!; }
start() {
    local name
    for name; do case $name in
        k*) spawn "$name" fleet keeper "plans/keeper-$name.json" "$name" ;;
        s*) spawn "$name" fleet shelf "plans/shelf-$name.json" "$name" --keep-free-mib 1 ;;
        w*) spawn "$name" worker --fleet plans/worker.json --cache "$name" --jobs 1 --allow-checkers ;;
    esac; done
}
halt() { local name; for name; do kill -KILL -- "-${running[$name]}"; wait "${running[$name]}"; unset "running[$name]"; done 2>/dev/null; sleep 0.3; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || return 1; sleep 0.5; done; }
await_whole() { within 90 t fleet status "$PLAN" || unsure "the fleet isn't whole: $(said 3)"; }
listing() { timeout 100 "$T" fleet stores "$PLAN" --json 2>/dev/null | grep "\"name\":\"$1\""; }
is_gone() { t results "$1" --fleet "$PLAN"; grep -q 'has been deleted' "$W/out"; }
cat >scenario/s.yaml <<'END'
general: { stop_time: 2s }
hosts:
  one:
    processes:
      - { path: /bin/echo, args: [hello], expected_final_state: { exited: 0 } }
END
t fleet plan plans --keepers k1=127.0.1.1 --shelves 127.0.1.1,127.0.1.2 || unsure "fleet plan: $(said)"

cat >date.c <<'END'
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock, time);
    const char *flag = getenv("IS_BEHIND");
    if (status == 0 && clock == CLOCK_REALTIME && flag && access(flag, F_OK) == 0) time->tv_sec -= 8 * 86400;
    return status;
}
END
cc -shared -fPIC -o date.so date.c || unsure "no compiler"
UNDER="env LD_PRELOAD=$W/date.so IS_BEHIND=$W/behind" start k1
start s1 s2 w1; await_whole
retain() { t fleet retention "$PLAN" --delete-after 7d || unsure "$(said)"; }
# Each setting makes the keeper look at the stores. A deadline stands still once it has noted the time.
is_noted() { retain; local before=$(listing "$1"); sleep 1; [ "$before" = "$(listing "$1")" ]; }
fill() {
    t sweep scenario/s.yaml --seeds 1..2 --fleet "$PLAN" --store "$1" || unsure "sweep: $(said)"
    within 60 is_noted "$1" || unsure "$1 has no deadline"
}
fill control
touch behind
fill fresh
rm behind
is_suspended() { t fleet retention "$PLAN"; grep -q suspended "$W/out"; }
within 45 is_suspended
is_gone fresh && bug "the store went at the step"
t fleet stores "$PLAN"; shown=$(grep ^fresh "$W/out" | tr -s ' ')
retain
within 15 is_gone fresh || gone "the store is kept"
answer=$(said)
is_gone control && unsure "control: the store from the right date is gone too"
bug "at $(date -u +%FT%TZ) a retention of 7 days has taken \"$shown\": $answer"
