#!/bin/bash
# A file holds an `rdrand` between tables, which only a computed call reaches. One seed prints two numbers.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#include <stdio.h>
extern char table[];
__asm__(".text; table: .fill 64, 1, 6; rdrand %rax; ret; .fill 64, 1, 6");
static volatile int offset = 64;
int main(void) { printf("%lx\n", ((long (*)(void))(table + offset))()); }
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
scenario/guest || exit 2
for run in a b; do "$tidelock" run scenario/it.yaml --workers 1 --out $run || exit 2; done
cmp a/hosts/host/*.stdout b/hosts/host/*.stdout
