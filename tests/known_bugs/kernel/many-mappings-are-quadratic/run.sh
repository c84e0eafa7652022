#!/bin/bash
# What goes wrong: calls that Linux answers in constant or logarithmic time take time in proportion to the process's mappings: mmap
#   among many small gaps, and growing, syncing or unmapping a mapped file. So 10,000 mapped files take 1 s, 20,000 take 4 s
#   and 40,000 take 9 to 14 s. Stores with a mapping for each segment have tens of thousands.
# Promise: performance.md and README.md#figures-and-limits. limits.md offers guests a `vm.max_map_count` of 1,048,576.
# Cause: kernel/src/memory/shared.rs, views_of (from follow.rs, file_resized), watch.rs, clean_everywhere, and
#   filesystem/mapped.rs, release_unmapped, each walk all mappings.
# Fix: keep with each file the list of its views.
. "$(dirname "$0")/../lib/common.sh"

cat > segments.c <<'G'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **words) {
    static char name[32], bytes[5000];
    for (int i = 0; i < atoi(words[1]); i++) {
        sprintf(name, "/tmp/%d", i);
        int file = open(name, O_CREAT | O_RDWR, 0644);
        void *pages = mmap(0, 65536, PROT_READ, MAP_SHARED, file, 0);
        if (pages == MAP_FAILED || write(file, bytes, sizeof bytes) < 0) return 1;
        if (count > 2) munmap(pages, 65536);
        close(file);
    }
}
G
cc -O1 -o segments segments.c || unsure "no C compiler"
timed() {
    local began=${EPOCHREALTIME/./}
    simulate "$1" <<G
general: { stop_time: 100s }
hosts: { db: { processes: [{ path: ./segments, args: '$2' }] } }
G
    took=$(((${EPOCHREALTIME/./} - began) / 1000))
}
timed control '40000 unmap'
[ $status = 0 ] || unsure "the control, which unmaps each file, didn't pass"
calm=$took
timed kept 40000
[ $took -gt $((calm * 3)) ] && bug "40,000 files take $calm ms if each is unmapped again, and $took ms if they stay mapped"
[ $status = 0 ] && gone "$took ms if they stay mapped, and $calm ms if not"
unsure "exit $status"
