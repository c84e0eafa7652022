#!/bin/bash
# A zero is stored into every other page of a sparse file. Each of those pages should get a block.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
enum { PAGES = 17000 };
int main(void) {
    int file = open("file", O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (ftruncate(file, PAGES * 4096L)) return 2;
    volatile char *map = mmap(0, PAGES * 4096L, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    for (long page = 0; page < PAGES; page += 2) map[page * 4096] = 0;
    struct stat status;
    return fstat(file, &status) || status.st_blocks < PAGES / 2 * 8;
}
END
scenario/guest || exit 2
echo '{general: {stop_time: 9s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
