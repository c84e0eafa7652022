#!/bin/bash
# A host stores through a pointer that is as far out as the next home. In a real process it crashes, and in a pack it passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -pie -fPIE -o scenario/guest - <<'END' || exit 2
#include <unistd.h>
static volatile char byte;
int main(int count, char **arguments) {
    sleep(1);
    if (count > 1) (&byte)[-(39396L << 20)] = 1;
    sleep(1);
}
END
echo '{general: {stop_time: 3s}, hosts: {a: {processes: [{path: ./guest, args: wild}]}, b: {count: 3, processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out real
[ $? = 1 ] || exit 2
"$tidelock" run scenario/it.yaml --workers 1 --out packed --pack
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
