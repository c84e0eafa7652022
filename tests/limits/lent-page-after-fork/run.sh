#!/bin/bash
# A child lends a page that it still shares with its parent, and stores into it. The reader should get the old byte.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    char *page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), byte = 0;
    int ends[2];
    *page = 'o';
    if (pipe(ends)) return 2;
    if (fork() == 0) vmsplice(ends[1], &(struct iovec){page, 1}, 1, 0), *page = 'n', _exit(0);
    wait(0), close(ends[1]);
    return read(ends[0], &byte, 1) != 1 || byte != 'o';
}
END
scenario/guest || exit 2
echo '{general: {stop_time: 9s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
