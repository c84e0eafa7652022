#!/bin/bash
# A guest's store reaches what the trace's encoder remembers of its last call. The run passes, where Linux would have
# ended the guest, and the trace has the wrong argument for the next call.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
#include <unistd.h>
int main(void) {
    // The start of the kernel's heap: `HEAP` in crates/protocol/src/layout.rs.
    volatile long *heap = (long *)(0x6f0000000000 + (967L << 20));
    close(123456789);
    for (long at = 0; at < 1 << 20; at++)
        if (heap[at] == 123456789) heap[at] = 987654321;
    close(987654321);
}
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run || exit 0
"$tidelock" trace syscalls run > calls || exit 2
grep -q 'close(123456789' calls || exit 2
grep 'close(987654321' calls
