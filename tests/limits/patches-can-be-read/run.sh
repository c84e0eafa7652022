#!/bin/bash
# A program compares its code in memory with its file, as a self-test does, and finds the patches.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#include <string.h>
extern const char code[];
__asm__(".text; .type code, @function; code: mov $0, %eax; rdtsc; ret; .size code, . - code");
int main(void) { return memcmp(code, "\xb8\0\0\0\0\x0f\x31\xc3", 8) != 0; }
END
scenario/guest || exit 2
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
