#!/bin/bash
# A daemon does a job of 20,000 parts, and polls between them. It is taken to be waiting, and needs over ten simulated
# minutes for what takes another process half a second.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -O2 -o scenario/guest - <<'END' || exit 2
#include <poll.h>
#include <unistd.h>
static long parts;
int main(void) {
    // The count stays out of the registers, as it does in an interpreter.
    for (char is_done = 0; !is_done;) {
        poll(0, 0, 0);
        __asm__ volatile("incq %0; cmpq $20000, %0; sete %1" : "+m"(parts), "=q"(is_done));
    }
    return write(1, "done\n", 5) != 5 || pause();
}
END
echo '{general: {stop_time: 10 min}, hosts: {host: {processes: [{path: ./guest, expected_final_state: running}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run || exit 2
grep -qrs done run/hosts/host || exit 1
