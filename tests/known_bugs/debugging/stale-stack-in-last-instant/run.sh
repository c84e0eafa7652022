#!/bin/bash
# A poller aborts while it catches up in the last instant of a `stop_after`. At that signal gdb shows the stack from before the instant.
tidelock=$(realpath "$1")
folder=$(mktemp -d) || exit 2
trap 'rm -rf "$folder"' EXIT
mkdir "$folder/scenario" && cd "$folder/scenario" || exit 2
cat > job.c <<'END'
#include <poll.h>
#include <stdlib.h>
int main(void) {
    for (volatile long part = 0; part < 1000000; part++) poll(0, 0, 0);
    abort();
}
END
cat > scenario.yaml <<'END'
general: { stop_time: 20s, stop_after: client }
hosts: { host: { processes: [{ path: ./job, expected_final_state: running }] }, client: { processes: [{ path: sleep, args: '3' }] } }
END
gcc -O2 -o job job.c || exit 2
"$tidelock" run scenario.yaml --workers 1 --out ../run
seen=$("$tidelock" debug ../run --host host -- -batch -ex continue -ex backtrace 2>&1)
echo "$seen"
grep -q 'received signal SIGABRT' <<< "$seen" || exit 2
grep -q '^#.*abort' <<< "$seen"
