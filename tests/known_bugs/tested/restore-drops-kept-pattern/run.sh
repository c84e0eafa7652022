#!/bin/bash
# The owner shortens the retention and adds `--keep golden` in one command. The keepers are then restored from a backup of before that. Both
# shelves and the owner offer receipts for the setting, but it is thrown away whole, pattern and all, and only a keeper's log says so. The
# owner sets the same age again, as servers.md asks, and names no pattern, since "a pattern stays until --unkeep names it". golden is deleted.
# If the pattern came with an unchanged age, it is restored and stays. The first setting of a fleet is lost in the same way.
# Cause: `restore_setting` (crates/fleet/src/keeper/restoring.rs) takes a lost setting only if it `keeps_all_of` the present one.
# Fix: restore at least its patterns, as a head that replaces nothing, or refuse the next setting until it names or unkeeps them.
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
for store in golden control; do t sweep scenario/s.yaml --seeds 1..2 --fleet "$PLAN" --store $store || unsure "sweep: $(said)"; done
retain() { t fleet retention "$PLAN" --delete-after "$@" || unsure "$(said)"; }
retain 90d
halt w1 k1; cp -a k1 backup; start k1; await_whole
retain 90d --keep control
retain 3s --keep golden
confirmed=$(said)
sleep 6
is_gone golden && unsure "golden is deleted with no restore"
halt k1; rm -rf k1; cp -a backup k1; start k1; await_whole
sleep 5
t fleet retention "$PLAN" --delete-after 3s || gone "$(said)"
told=$(said 3)
within 20 is_gone golden || gone "golden is kept"
answer=$(said)
is_gone control && unsure "control: a pattern that came with the same age is lost too"
bug "confirmed: \"$confirmed\". After the restore: \"$told\", and: $answer"
