#!/bin/bash
# In a container with a memory limit, a run of many hosts meets the kernel's killer and parks nothing, however slowly it grows.
# It exits with 4, and says only that a guest "was killed from outside, or for lack of memory". With a `memory_budget` it
# parks pages, and passes in the same container. The full Driftnet, of "1.7 GiB", is killed with a limit of 2,300 MiB: Linux
# charges it 565 MiB for page tables, mappings, tasks and stacks, which is 148 KiB a process.
# Cause: engine/src/machine/cgroup.rs, spare_memory_bytes, subtracts only total_rss and total_shmem from the limit under
# cgroups v1. So the kernel's own memory counts as spare, and it is more than memory.rs's margin. Under v2 it subtracts
# page tables too, but not slab_unreclaimable, kernel_stack or vmalloc. Only v1 was tried. A sweep's admission reads the same figure.
# Fix: take the group's usage, less its file cache and reclaimable slab.
. "$(dirname "$0")/../../lib/common.sh"
if own=$(grep -m1 '^[0-9]*:memory:' /proc/self/cgroup); then
    group=/sys/fs/cgroup/memory${own#*:memory:}/limited-$$ limit=memory.limit_in_bytes
else
    group=/sys/fs/cgroup$(sed -n 's/^0:://p' /proc/self/cgroup)/limited-$$ limit=memory.max
fi
mkdir "$group" 2>/dev/null || unsure "can't make a control group"
trap 'sleep 1; rmdir "$group"; cleanup' EXIT
echo $((1400 << 20)) > "$group/$limit" || unsure "can't limit memory"
cat > guest.c <<'C'
#include <sys/random.h>
#include <unistd.h>
static char table[512 << 10];
int main(void) {
    for (int at = 0; at < sizeof table; at += 4096) getrandom(table + at, 16, 0);
    return pause();
}
C
cc -O1 -o guest guest.c || unsure "no compiler"
attempt() {
    cat > s.yaml <<Y
general: { stop_time: 100s $1 }
hosts:
  peer: { count: 2000, processes: [{ path: ./guest, start_time: 0..90s, expected_final_state: running }] }
Y
    rm -rf "$W/s.run"
    (echo $BASHPID > "$group/cgroup.procs" && t run s.yaml --workers 1 --no-pack --out "$W/s.run"); rc=$?
}
attempt ', memory_budget: 1000 MiB'
[ $rc = 0 ] || unsure "the control, with a budget, failed: $(said 2)"
attempt
[ $rc = 0 ] && gone "it parked pages by itself"
grep -q 'killed from outside' "$W/out" || [ $rc = 137 ] || { [ $rc = 4 ] && gone "it says what it needs: $(said 2)"; unsure "$(said 2)"; }
bug "in 1,400 MiB the run passes with a memory_budget, and without one is killed (status $rc): $(said 1)"
