#!/bin/bash
# An installed file has a writable private mapping through a read-only descriptor. It should show a write to the file.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$work/scenario/template/hosts/host" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
    int writer = open("file", O_WRONLY);
    volatile char *map = mmap(0, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("file", O_RDONLY), 0);
    if (map == MAP_FAILED || write(writer, "x", 1) != 1) return 2;
    return *map != 'x';
}
END
echo old | tee file > scenario/template/hosts/host/file
scenario/guest || exit 2
echo '{general: {stop_time: 9s, template_directory: template}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
