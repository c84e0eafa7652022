#!/bin/bash
# A page of shared memory runs, and is then given a `rdrand` through a second mapping. One seed prints two numbers.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
grep -qw rdrand /proc/cpuinfo || { echo "this processor has no rdrand"; exit 2; }
gcc -x c -o scenario/guest - <<'END' || exit 2
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
    int file = memfd_create("code", 0);
    if (ftruncate(file, 4096)) return 1;
    char *data = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    long (*code)(void) = mmap(0, 4096, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0);
    memcpy(data, "\xc3", 1), code();
    memcpy(data, "\x48\x0f\xc7\xf0\x73\xfa\xc3", 7), printf("%lx\n", code());
}
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
for run in one two; do
  "$tidelock" run scenario/it.yaml --workers 1 --out $run
  case $? in 0) ;; 3) exit 0 ;; *) exit 2 ;; esac
done
cmp one/hosts/host/*.stdout two/hosts/host/*.stdout
