#!/bin/bash
# A daemon does a job that needs more work than `cpu_budget` allows its control, polls between its parts, and then aborts.
# Counted, it gets there within the run. Otherwise it is taken to be waiting, and the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -O2 -o scenario/guest - <<'END' || exit 2
#include <poll.h>
#include <stdlib.h>
static long parts;
int main(void) {
    // The count stays out of the registers, as it does in an interpreter.
    for (char is_done = 0; !is_done;) {
        for (int turn = 0; turn < 10000; turn++) __asm__ volatile("");
        poll(0, 0, 0);
        __asm__ volatile("incq %0; cmpq $600000, %0; sete %1" : "+m"(parts), "=q"(is_done));
    }
    abort();
}
END
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s, cpu_budget: 4s }
hosts: { host: { processes: [{ path: ./guest, expected_final_state: running }] } }
END
{ cat scenario/it.yaml; echo 'host_option_defaults: { execution: counted }'; } > scenario/counted.yaml
"$tidelock" run scenario/counted.yaml --workers 1 --digest-only --out counted
[ $? = 1 ] || exit 2
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
