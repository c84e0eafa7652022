#!/bin/bash
# Generated code jumps into the middle of an instruction, whose operand is a `rdrand`, in a page that has run too long
# to be stepped any more. It prints one bit, so the second simulation agrees half the time, and one seed passes with both.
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
    // mov $10000, %ecx; 1: dec %ecx; jnz 1b; nop; nop; mov $0xc3f0c70f, %eax; ret
    memcpy(page, "\xb9\x10\x27\0\0\xff\xc9\x75\xfc\x90\x90\xb8\x0f\xc7\xf0\xc3\xc3", 17);
    ((void (*)(void))page)(), printf("%x\n", ((int (*)(void))page + 12)() & 1);
}
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
for run in {1..64}; do
  "$tidelock" run scenario/it.yaml --workers 1 --out $run
  case $? in 0) cat $run/hosts/host/*.stdout >> bits ;; 3) continue ;; *) exit 2 ;; esac
  grep -q 0 bits && grep -q 1 bits && exit 1
done
exit 0
