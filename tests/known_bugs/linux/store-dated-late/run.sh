#!/bin/bash
# A store through a mapping is dated by the next `stat`, and one that changes no byte is not dated at all.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static int is_dated_rightly(char byte) {
    int file = open("file", O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (ftruncate(file, 4096) || futimens(file, (struct timespec[]){{5}, {5}})) _exit(2);
    *(volatile char *)mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) = byte;
    time_t stored = time(0);
    struct stat status;
    sleep(2), fstat(file, &status);
    return status.st_mtime > 5 && status.st_mtime <= stored + 1;
}
int main(void) { return !is_dated_rightly(1) || !is_dated_rightly(0); }
END
scenario/guest || exit 2
echo '{general: {stop_time: 9s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
