#!/bin/bash
# A guest looks up the shim's place, and changes what the trace's encoder remembers of its last call. The run passes, where
# Linux would have ended the guest, and the trace has the wrong argument for the next call.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#include <unistd.h>
int main(void) {
    // `shim_place` in crates/shim/src/place.rs, and then `HEAP` in crates/protocol/src/layout.rs.
    long *place = (long *)0x6f0000000000;
    while (*place >> 39 != (long)place >> 39 || *place % (2 << 20) || place[1]) place += 512;
    volatile long *heap = (long *)(*place + (1983L << 20));
    close(123456789);
    for (long at = 0; at < 1 << 17; at++)
        if (heap[at] == 123456789) heap[at] = 987654321;
    close(987654321);
}
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run || exit 0
"$tidelock" trace syscalls run > calls || exit 2
grep -q 'close(123456789' calls || exit 2
grep 'close(987654321' calls
