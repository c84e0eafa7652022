#!/bin/bash
# A daemon runs 400 children in turn, each of which polls between 5,000 parts of a job, and then aborts. Linux takes under a second, but a run of 20 s passes.
tidelock=$(realpath "$1")
folder=$(mktemp -d) || exit 2
trap 'rm -rf "$folder"' EXIT
mkdir "$folder/scenario" && cd "$folder/scenario" || exit 2
cat > job.c <<'END'
#include <poll.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
    for (int job = 0; job < 400; job++) {
        if (fork() == 0) {
            for (volatile long part = 0; part < 5000; part++) poll(0, 0, 0);
            _exit(0);
        }
        wait(0);
    }
    abort();
}
END
cat > scenario.yaml <<'END'
general: { stop_time: 20s }
hosts: { host: { processes: [{ path: ./job, expected_final_state: running }] } }
END
gcc -O2 -o job job.c || exit 2
"$tidelock" run scenario.yaml --workers 1 --out ../run
case $? in
    0) exit 1 ;;
    1 | 3) exit 0 ;;
    *) exit 2 ;;
esac
