#!/bin/bash
# If `sweep --cancel` (or `fleet delete --cancel`) comes just before or during an election, the jobs that are under way are never
# called off. The command says "1 orders withdrawn", `fleet status` lists no order, and yet the workers go on with those runs to
# their end, however long that is, and take no other user's job meanwhile. One keeper's restart is enough.
# Cause: crates/dispatch/src/office.rs, `read_standing_orders`. A new dispatcher notes earlier withdrawals only in `Office::withdrawn`,
# and is shown nothing of a deleted store. `Dispatcher::is_called_off` (lib.rs) asks `Agenda::withdrawn`, which is filled only if the
# sweep is woken, and nothing wakes a sweep that has no standing order. So `adopt` renews the worker's lease for good.
# Fix: in `Office::call`, withdraw the order of each held job that `Office::withdrawn` or `Office::deleted` has.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"

# A run takes ten minutes on a worker, for its checker, and no time on the submitter.
cat > check.sh <<END
#!/bin/sh
[ ! -e "$W/slow" ] || exec sleep 600
END
chmod +x check.sh
scenario quick 0
scenario long 0
echo 'checks: [{ run: ./check.sh, name: slow, timeout: 20 min }]' >> long.yaml
start_fleet 3 2

# trial STORE FAULT: succeeds if the only worker is free again within 50 s of the cancellation.
trial() {
    rm -f "$W/slow"
    t sweep long.yaml --seeds 1..3 --rerun-percent 0 --fleet "$PLAN" --store "$1" --detach || unsure "no order: $(said)"
    touch "$W/slow"
    worker "$1" --jobs 1 --allow-checkers
    within 60 grep -q '"started"' "$W/$1.log" || unsure "the worker began no job"
    sleep 11
    if [ "$2" = election ]; then
        leader=$(elected); [ -n "$leader" ] || unsure "no keeper is elected"
        slay "$leader"; keeper "$leader"
    fi
    t sweep --fleet "$PLAN" --store "$1" --cancel || unsure "--cancel failed: $(said)"
    echo "$1: $(said)"
    LIMIT=50 t sweep quick.yaml --seeds 1..3 --fleet "$PLAN" --store "$1-next"
}
trial control none || unsure "even with no fault the next sweep got no worker: $(said)"
slay control
trial struck election && gone "the cancelled job was called off"
whole || unsure "the fleet is not whole: $(said 3)"
[ "$(status '.work.worker_list[0].jobs')" = 1 ] || unsure "the worker has no job, and yet the next sweep failed"
bug "50 s after --cancel the worker still runs the cancelled job, and the next sweep has got nothing; orders: $(status '[.work.orders[].store] | join(" ")')"
