#!/bin/bash
# A submitter is paused for some 10 s (Ctrl-Z, a laptop's lid, a cut) during its first run, and then goes on. The keepers have withdrawn
# its hold, and it never places that again. So `fleet delete` without --cancel deletes the store under a live submitter with all its
# seeds outstanding, and so may a retention. The submitter ends with 2.
# Cause: `heartbeat_for` (crates/sweep/src/submitter/hold.rs) drops the answer, so nothing sees `is_withdrawn` for the hold.
# Fix: place a new hold when the answer says so.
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

start k1 s1 s2 w1; await_whole
{ cat scenario/s.yaml; echo "checks: [{ run: [sh, -c, 'test \$TIDELOCK_SEED != 1 || sleep 100'], hosts: one }]"; } >scenario/slow.yaml
stands() { listing "$1" | grep -q '"standing_orders":[1-9]'; }
lapsed() { listing "$1" | grep -q '"standing_orders":0'; }
for store in control paused; do
    spawn $store sweep scenario/slow.yaml --seeds 1..3 --rerun-percent 0 --fleet "$PLAN" --store $store
    within 60 stands $store || unsure "no hold stands for $store"
done
sleep 2
kill -STOP "${running[paused]}"
within 30 lapsed paused
kill -CONT "${running[paused]}"
within 15 stands paused
kill -0 "${running[paused]}" || unsure "the submitter has ended: $(tail -1 paused.log)"
t fleet delete "$PLAN" control && unsure "control: it is deleted with no pause too"
t fleet delete "$PLAN" paused || gone "$(said)"
answer=$(said)
wait "${running[paused]}"
bug "15 s after the submitter went on, fleet delete without --cancel says \"$answer\", and the submitter exits with $?: $(tail -1 paused.log)"
