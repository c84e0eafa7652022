#!/bin/bash
# What goes wrong: after `mremap` with MREMAP_DONTUNMAP of a read-only mapping of an installed file, the old range
#   is in the guest's /proc/self/maps but not in the real process. A load from it kills a correct program with
#   SIGSEGV, and an `mprotect` of it ends the run with exit 4 ("this machine refused `mprotect`: ENOMEM; free memory").
# Promise: syscalls.md (answered calls behave as on Linux 6.1).
# Cause: `remap` in kernel/src/memory/remap.rs moves the real pages away and then calls `install` for the old range.
#   `install` in map.rs finds the same mapping still in the kernel's list (`is_realised_by`), and so maps nothing.
# Fix: take the old range out of the list as soon as its real pages have moved, so that the list never names what
#   the real process lacks.
. "$(dirname "$0")/../lib/common.sh"
cat > keep.c <<'C'
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
int main(int count, char **words) {
    volatile char *old = mmap(0, 8192, PROT_READ, MAP_PRIVATE, open("/bin/sh", O_RDONLY), 0);
    if (count > 1 && mremap((void *)old, 8192, 8192, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, 0) == MAP_FAILED) return 9;
    return old[1] != 'E';
}
C
cc -o keep keep.c || unsure "no C compiler"
./keep move || unsure "the program fails on this Linux"
run() {
    echo "{ general: { stop_time: 1s }, hosts: { h: { processes: [ { path: ./keep, args: [$2] } ] } } }" > "$1.yaml"
    "$TIDELOCK" run "$1.yaml" --workers 1 --out "../$1" > "../$1.log" 2>&1
}
run control || unsure "the control, with no mremap, doesn't pass"
run moved move && gone "the old range can still be read"
grep -q 'signal 11' ../moved.log && present "$(grep -m 1 'signal 11' ../moved.log)"
unsure "$(tail -n 1 ../moved.log)"
