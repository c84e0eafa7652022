#!/bin/bash
# The manual's line for Slurm starts workers with no --cache, so on a cluster they all use ~/.cache/tidelock in one home on NFS.
# A worker removes every scratch folder there whose directory it can lock. On NFS a lock on a directory holds only on its own
# machine (nfs_dir_operations has no flock), so it removes the runs that all other nodes are making. Each of those then makes a new
# folder, and removes the others' in turn. Nearly no run finishes, and the sweep ends with 4. Plain sweeps use the same code.
# Cause: crates/sweep/src/scratch.rs, LockedFolder::create. crates/untrusted/src/drafts.rs knows of this, and puts the boot in a name.
# Fix: do the same here, and remove another boot's folder only when it is old. Give the line for Slurm a --cache on the node's disk.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/netfs.sh"
for node in 1 2 3 4; do netfs "$W/server" "$W/node$node"; done
cat > work.c <<'P'
#include <stdio.h>
#include <unistd.h>
int main(void) {
    volatile unsigned long sum = 0;
    for (int round = 0; round < 40; round++, sleep(1))
        for (long step = 0; step < 50000000; step++) sum = sum * 3 + 1;
    puts("done");
}
P
cc -O1 -o work work.c || unsure "no compiler"
printf '%s\n' 'general: { stop_time: 50s }' 'hosts:' '  a: { processes: [{ path: ./work }] }' > s.yaml
"$T" cluster "$W/fleet" --workers 0 > "$W/cluster.log" 2>&1 &
for _ in $(seq 120); do t fleet status "$W/fleet/fleet.json" && break; sleep 0.5; done
[ $rc = 0 ] || unsure "no fleet: $(said 2)"
# As in the manual's line for Slurm, a worker has no --cache, and so uses the home folder.
trial() {
    local name=$1 workers=() node
    shift
    (LIMIT=80 t sweep s.yaml --seeds 1..16 --fleet "$W/fleet/fleet.json" --store "$name") &
    local submitter=$!
    # Slurm starts the tasks of an array one after another.
    for node; do
        [ -e "$W/boot$node" ] || cat /proc/sys/kernel/random/uuid > "$W/boot$node"
        unshare -mu sh -c 'hostname "$1" && mount --bind "$2" /proc/sys/kernel/random/boot_id && shift 2 && exec "$@"' - "node$node" "$W/boot$node" \
            env -u XDG_CACHE_HOME -u XDG_STATE_HOME HOME="$W/node$node" "$T" worker --fleet "$W/fleet/plans/worker.json" --jobs 1 2>> "$W/$name.log" &
        workers+=($!)
        for _ in $(seq 200); do [ "$(grep -c '"joined"' "$W/$name.log")" -ge ${#workers[@]} ] && break; sleep 0.1; done 2> /dev/null
        sleep 0.5
    done
    wait $submitter
    rc=$?
    kill "${workers[@]}"
    wait "${workers[@]}"
}
trial control 1 1 1 1
[ $rc = 0 ] || unsure "the control, with four workers on one node, failed: $(said 2)"
trial spread 1 2 3 4
lost=$(grep -c '"no result".*No such file' "$W/spread.log")
[ $rc = 0 ] && [ "$lost" = 0 ] && gone "all seeds pass on four nodes, and no run is lost"
[ "$lost" -gt 0 ] && bug "on four nodes, $lost runs lost their folders, and the sweep exits with $rc: $(said 1)"
unsure "$(said 2)"
