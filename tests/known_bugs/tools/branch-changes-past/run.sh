#!/bin/bash
# A daemon does a job of 2.5 s, and polls between its parts. A branch at 1 s must be the same run until then.
# But if its chaos keeps the job from ending, the job is taken for a wait, and is slow from the start.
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
        __asm__ volatile("incq %0; cmpq $100000, %0; sete %1" : "+m"(parts), "=q"(is_done));
    }
    pause();
}
END
cat > scenario/it.yaml <<'END'
general: { stop_time: 3s }
hosts: { host: { processes: [{ path: ./guest, expected_final_state: running, restart: always }] } }
END
first_second() {
  rm -rf run
  "$tidelock" run scenario/it.yaml --workers 1 --out run "$@" > /dev/null
  [ $? -le 1 ] && "$tidelock" trace syscalls run --host host | grep -c '^0\.'
}
trunk=$(first_second) || exit 2
for seed in $(seq 20); do
  branch=$(first_second --branch "1s:$seed") || exit 2
  [ "$branch" = "$trunk" ] || { echo "branch $seed has $branch records in the first second, not $trunk"; exit 1; }
done
