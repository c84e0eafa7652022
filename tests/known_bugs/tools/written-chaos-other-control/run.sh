#!/bin/bash
# A daemon does a job that stays slow in the run, and then exits if it is ever held up. Only the control gets that far, and chaos
# strikes it there. Written out, the chaos has only the strikes of the run, so the same digest passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -O2 -o scenario/guest - <<'END' || exit 2
#include <sched.h>
#include <time.h>
#include <unistd.h>
static long parts;
static long milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}
int main(void) {
    // The count stays out of the registers, as it does in an interpreter.
    for (char is_done = 0; !is_done;) {
        sched_yield();
        __asm__ volatile("incq %0; cmpq $1100000, %0; sete %1" : "+m"(parts), "=q"(is_done));
    }
    for (;;) {
        long before = milliseconds();
        usleep(1000);
        if (milliseconds() - before > 20) return 1;
    }
}
END
cat > scenario/it.yaml <<'END'
general: { stop_time: 60s }
chaos: { without: [pause] }
hosts: { host: { processes: [{ path: ./guest, expected_final_state: running }] } }
END
for seed in 1 2 3; do
    "$tidelock" run scenario/it.yaml --seed $seed --workers 1 --out run$seed
    chaotic=$?
    "$tidelock" trace scenario run$seed > scenario/written.yaml || exit 2
    "$tidelock" run scenario/written.yaml --workers 1 --out written$seed
    case $chaotic$? in 00 | 11) ;; 01 | 10) exit 1 ;; *) exit 2 ;; esac
done
