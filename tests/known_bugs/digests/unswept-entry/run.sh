#!/bin/bash
# A page of generated code is first entered at one function. Another has a `rdrand` in an unusual setting, which the
# sweep takes for data. One seed prints two numbers.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
grep -qw rdrand /proc/cpuinfo || { echo "this processor has no rdrand"; exit 2; }
gcc -x c -o scenario/guest - <<'END' || exit 2
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
int main(void) {
    char *page = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    // ret; and then, as another function: 1: rdrand %rax; test %rax, %rax; jz 1b; ret
    memcpy(page, "\xc3\x48\x0f\xc7\xf0\x48\x85\xc0\x74\xf7\xc3", 11);
    ((void (*)(void))page)(), printf("%lx\n", ((long (*)(void))page + 1)());
}
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
for run in one two; do
  "$tidelock" run scenario/it.yaml --workers 1 --out $run
  case $? in 0) ;; 3) exit 0 ;; *) exit 2 ;; esac
done
cmp one/hosts/host/*.stdout two/hosts/host/*.stdout
