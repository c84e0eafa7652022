#!/bin/bash
# A private mapping of a program's code has been writable, but never stored into. It should show a write to the file.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#define _GNU_SOURCE
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <unistd.h>
extern char __executable_start[];
void patched(void) { __asm__ volatile("mov $39, %eax; syscall"); }
int main(void) {
    int file = open("copy", O_RDWR | O_CREAT | O_TRUNC, 0700);
    long bytes = sendfile(file, open("/proc/self/exe", O_RDONLY), 0, 1 << 20), at = (char *)main - __executable_start;
    volatile char *map = mmap(0, bytes, PROT_READ | PROT_EXEC, MAP_PRIVATE, file, 0);
    if (mprotect((char *)map, bytes, PROT_READ | PROT_WRITE) || pwrite(file, "x", 1, at) != 1) return 2;
    return map[at] != 'x';
}
END
scenario/guest || exit 2
echo '{general: {stop_time: 9s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
