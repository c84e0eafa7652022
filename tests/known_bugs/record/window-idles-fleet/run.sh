#!/bin/bash
# After a small sweep of long runs, the next sweep gets only some 16 jobs at a time if its runs are not yet known to be long, as when
# its first run was only a trial or ended early. Until one of those ends, or for twice the earlier runs' time, nobody else gets any
# job either: a quick sweep of the highest priority, by another user, waits while most workers and all shelves are idle. With runs
# of an hour that is an hour.
# Cause: crates/dispatch/src/window.rs. The window counts jobs that are being run, and grows only when one is stored, or when none has been
# for `2 * job_time`. `job_time` is still that of the earlier sweep, since `expect` resets it only once it is overdue, and `add` has
# cleared `first_round`.
# Fix: while workers are held back and no job is being stored, double the window every few seconds, whatever `job_time` is.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"

# A run takes as many seconds as the file says, for its checker.
cat > check.sh <<END
#!/bin/sh
sleep \$(cat "$W/seconds")
END
chmod +x check.sh
scenario quick 0
scenario long 0
echo 'checks: [{ run: ./check.sh, name: slow, timeout: 20 min }]' >> long.yaml
start_fleet 1 2
on() { local store=$1; shift; t sweep "$@" --rerun-percent 0 --fleet "$PLAN" --store "$store"; }

# trial NAME SECONDS: after a sweep whose runs take so long, and beside one with 24 long runs, succeeds if an urgent one ends in 40 s.
trial() {
    worker w --jobs 40 --workers 1 --allow-checkers
    echo "$2" > "$W/seconds"
    on "$1-small" long.yaml --seeds 1..2 || unsure "the small sweep failed: $(said)"
    echo 0 > "$W/seconds"
    on "$1-next" long.yaml --seeds 1 || unsure "no first run: $(said)"
    echo 600 > "$W/seconds"
    on "$1-next" long.yaml --seeds 1..25 --detach || unsure "no order: $(said)"
    within 20 eval '[ "$(status ".work.worker_list[0].jobs")" -ge 16 ]' || unsure "the long runs didn't begin"
    LIMIT=40 on "$1-urgent" quick.yaml --seeds 1..5 --priority 9 --user other
}
trial control 0 || unsure "the urgent sweep waits even after a sweep of short runs: $(said)"
for it in w k1 s1 s2; do slay $it; done
rm -rf "$W"/??.data "$XDG_STATE_HOME"; keeper k1; shelf s1; shelf s2
within 60 whole || unsure "the second fleet didn't start"
trial struck 30 && gone "the urgent sweep got idle workers"
busy=$(status '.work.worker_list[0].jobs')
[ "$busy" -lt 24 ] || unsure "the worker has $busy jobs"
bug "a sweep of priority 9 got no job in 40 s, while $((40 - busy)) of 40 slots were idle"
