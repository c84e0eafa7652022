#!/bin/bash
# Two keepers are restored from backups and go on `--without` the third, whose journal alone has a confirmed store. `results` then says
# that this store "holds no sweep" and advises to start one, which can split its name, and doesn't name the skipped journal.
# Nor do `hunt`, `sweep`, `fetch` and `fleet stores`: a hunt whose store has a confirmed failure in that journal exits with 0, in silence.
# Cause: only `results`, `report` and `verify` call `Sweep::doubts` (crates/store/src/sweep.rs), and only once they have found a sweep.
# Fix: warn when a fleet's store is opened, before it is looked up.
. "$(dirname "$(realpath "$0")")/../../lib/alone.sh"
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v etcd >/dev/null || unsure "needs etcd"

. "$HERE/../lib/fleet.sh"

found 3 2
start w1
printf 'general: { stop_time: 60s }\nhosts:\n  one:\n    processes: [{ path: /bin/sh, args: [-c, "test $(od -An -N1 -tu1 /dev/urandom) -gt 20"] }]\n' >scenario/rare.yaml
hunt() { t hunt scenario/rare.yaml --fleet "$PLAN" --store hunted "$@"; }
hunt --runs 1 || unsure "the first run fails: $(said 5)"
sleep 1; back_up k1 k2
hunt --runs 200; [ $rc = 1 ] || unsure "the hunt finds nothing: $(said)"
sweep nightly 1..3 || unsure "$(said)"
halt w1
# A colleague has no receipts for those.
export XDG_STATE_HOME=$W/colleague-before
hunt --runs 1; [ $rc = 1 ] || unsure "control: the stored failure doesn't count: $(said)"
halt k1 k2 k3; restore k1 k2
spawn k1 fleet keeper plans/keeper-k1.json k1 --without k3; start k2
export XDG_STATE_HOME=$W/colleague
warns() { grep -q 'keeper k3' "$W/out"; }
t results hunted --fleet "$PLAN"; warns || unsure "control: results gives no warning at all: $(said)"
t results nightly --fleet "$PLAN"; warns || silent="results says: $(said)"
hunt --runs 1; warns || silent="$silent; the hunt exits with $rc"
[ -z "$silent" ] && gone "both name the skipped journal"
bug "with no word of the skipped journal, $silent"
