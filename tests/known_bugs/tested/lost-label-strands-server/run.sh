#!/bin/bash
# A damaged disk has lost one small file: a shelf's shelf.json, or a keeper's empty keeper-of-… . That server then never starts again. It
# exits with 2 and calls its own folder somebody else's, though all its copies or facts are whole. With two shelves, no run finishes.
# A shelf's folder that is emptied while it takes writes can end so too. A shelf.json that is mere garbage is written anew.
# Cause: `Folder::open` (crates/fleet/src/shelf/folder.rs) and `Folder::take_again` (crates/fleet/src/keeper/mod.rs) know their folders
# only by the label, and the error doesn't name it.
# Fix: take a folder that has nothing but the server's own names, or say which file to make.
. "$(dirname "$(realpath "$0")")/../../lib/alone.sh"
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v etcd >/dev/null || unsure "needs etcd"

# A small fleet of separate processes: kN is a keeper, sN a shelf and wN a worker.
cd "$W" || exit 2
declare -A running
PLAN=$W/plans/fleet.json
cleanup() { halt "${!running[@]}"; cd /; rm -rf "$W"; }
spawn() { local name=$1; shift; XDG_STATE_HOME=$W/state-$name setsid "$T" "$@" >>"$W/$name.log" 2>&1 </dev/null & running[$name]=$!; }
start() {
    local name
    for name; do case $name in
        k*) spawn "$name" fleet keeper "plans/keeper-$name.json" "$name" ;;
        s*) spawn "$name" fleet shelf "plans/shelf-$name.json" "$name" --keep-free-mib 1 ;;
        w*) spawn "$name" worker --fleet plans/worker.json --cache "$name" --jobs 2 ;;
    esac; done
}
halt() { local name; for name; do kill -KILL -- "-${running[$name]}"; wait "${running[$name]}"; unset "running[$name]"; done 2>/dev/null; sleep 0.3; }
within() { local end=$((SECONDS + $1)); shift; until "$@"; do ((SECONDS < end)) || return 1; sleep 0.3; done; }
await_whole() { within 90 t fleet status "$PLAN" || unsure "the fleet isn't whole: $(said 8)"; }
# found KEEPERS SHELVES [OPTIONS OF THE PLAN]
found() {
    local keepers=$(seq -f 'k%g' "$1") shelves=$(seq -f 's%g' "$2"); shift 2
    sites() { local it; for it in $1; do echo "$it=127.0.$2.${it#?}"; done | paste -sd,; }
    t fleet plan plans --keepers "$(sites "$keepers" 1)" --shelves "$(sites "$shelves" 2)" "$@" || unsure "no plans: $(said)"
    start $keepers $shelves; await_whole
}
sweep() { local store=$1 seeds=$2; shift 2; t sweep "${SCENARIO:-scenario/s.yaml}" --seeds "$seeds" --fleet "$PLAN" --store "$store" "$@"; }
finished() { timeout 100 "$T" results "$1" --fleet "$PLAN" --json 2>/dev/null | grep -c '"outcome"'; }
# A keeper's backup, as docs/servers.md describes it.
back_up() { local name; for name; do rm -rf "$name.backup"; mkdir "$name.backup"; cp -a "$name"/{journal,inputs,keeper-of-*} "$name.backup"; done; }
restore() { local name; for name; do rm -rf "$name"; cp -a "$name.backup" "$name"; done; }
printf 'general: { stop_time: 2s }\nhosts:\n  one:\n    processes: [{ path: /bin/echo, args: [hello] }]\n' >scenario/s.yaml

found 1 2
sweep one 1..1 || unsure "$(said)"
halt s1; echo garbage >s1/shelf.json; start s1; await_whole
halt s1 k1; rm s1/shelf.json k1/keeper-of-*; start s1 k1; sleep 1
for _ in $(seq 20); do
    for name in s1 k1; do kill -0 "${running[$name]}" 2>/dev/null || refusals="$refusals $(grep '^error' $name.log)"; done
    [ -n "$refusals" ] && bug "$refusals"
    sleep 1; t fleet status "$PLAN" && gone "both serve again"
done
unsure "$(said 8)"
