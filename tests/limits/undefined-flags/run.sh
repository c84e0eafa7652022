#!/bin/bash
# A guest prints the flags that some instructions leave undefined, and they are this machine's own.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -mno-red-zone -o scenario/guest - <<'END' || exit 2
#include <stdio.h>
#define SHOW(code) for (long before = 0; before <= 0x8d5; before += 0x8d5) { long flags; \
    __asm__ volatile("mov $-3, %%rax; xor %%edx, %%edx; push %1; popf;" code "; pushf; pop %0" : "=r"(flags) : "r"(before) : "rax", "rdx"); \
    printf("%lx\n", flags & 0x8d5); }
int main(void) { SHOW("imul $5, %%rax") SHOW("bsf %%rax, %%rdx") SHOW("div %%rax") }
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run || exit 2
! scenario/guest | cmp - run/hosts/host/*.stdout
