#!/bin/bash
# On tmpfs a load maps its page writable, so a later store should leave the file's time alone. This page is executable too.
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
int main(void) {
    int file = memfd_create("file", 0);
    if (ftruncate(file, 4096)) return 2;
    volatile char *map = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_SHARED, file, 0);
    if (futimens(file, (struct timespec[]){{5}, {5}})) return 2;
    *map = *map + 1;
    struct stat status;
    return fstat(file, &status) || status.st_mtime != 5;
}
END
scenario/guest || exit 2
echo '{general: {stop_time: 9s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
