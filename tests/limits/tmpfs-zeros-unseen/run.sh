#!/bin/bash
# After a long loop over scattered pages on tmpfs, zeros are stored beside them. Each of those holes should get a page.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#define _GNU_SOURCE
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
enum { RUNS = 14000, STRIDE = 3 * 4096 };
int main(void) {
    int file = memfd_create("file", 0);
    if (ftruncate(file, RUNS * STRIDE)) return 2;
    volatile char *map = mmap(0, RUNS * STRIDE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (int round = 0; round < 100; round++)
        for (long run = 0; run < RUNS; run++) map[run * STRIDE] = 1;
    for (long run = 0; run < RUNS; run++) map[run * STRIDE + 4096] = 0;
    struct stat status;
    return fstat(file, &status) || status.st_blocks < 2 * RUNS * 8;
}
END
scenario/guest || exit 2
echo '{general: {stop_time: 9s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
