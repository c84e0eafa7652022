#!/bin/bash
# A daemon does a job of 200,000 parts, and polls between them. It is taken to be waiting, and is blamed for missing a
# deadline that it meets when it is counted.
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
        __asm__ volatile("incq %0; cmpq $200000, %0; sete %1" : "+m"(parts), "=q"(is_done));
    }
    return write(1, "done\n", 5) != 5 || pause();
}
END
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts: { host: { processes: [{ path: ./guest, expected_final_state: running }] } }
checks: [{ must_print: done, by: 20s }]
END
{ cat scenario/it.yaml; echo 'host_option_defaults: { execution: counted }'; } > scenario/counted.yaml
"$tidelock" run scenario/counted.yaml --workers 1 --out counted || exit 2
"$tidelock" run scenario/it.yaml --workers 1 --out run
[ $? -le 1 ] || exit 2
grep -qE '"signature": (null|.*could not be decided)' run/manifest.json || exit 1
