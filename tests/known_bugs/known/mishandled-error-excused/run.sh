#!/bin/bash
# What goes wrong: a server logs that a write has failed, confirms the record all the same, finds its memory and its file
#   unequal, and exits with 7. The run passes, since the warning names the disk's error. Without that warning it fails.
# The promise: checks.md#crashes; limits.md admits it.
# The cause: runner/src/contract/mod.rs, `names_disk_error`: any line of the last second that names the error excuses the end.
# A fix: excuse an end only if its fatal line, the one in its signature, names the error. That mends this case and blames more
#   correct programs, which `allow` can cure. A program whose last line names the error can't be told from one that gives up.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
cat > server.c <<'END'
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
int main(int warns, char **words) {
    int file = open("records", O_CREAT | O_WRONLY | O_APPEND, 0600);
    for (long confirmed = lseek(file, 0, SEEK_END);;) {
        if (write(file, "x", 1) != 1 && warns > 1) perror("warning: write");
        printf("confirmed record %ld\n", ++confirmed), fflush(stdout);
        usleep(300000);
        if (lseek(file, 0, SEEK_END) != confirmed) return fputs("fatal: a confirmed record is missing\n", stderr), 7;
    }
}
END
gcc -O2 -o server server.c || unsure "no compiler"
try() {
    simulate "$1" <<END
general: { stop_time: 20s }
hosts: { host: { processes: [{ path: ./server, args: [$2], expected_final_state: running }] } }
faults: [{ do: io_error, at: 2s, for: 1s }]
END
    must_not_pass "$1"
}
try silent
[ -z "$passed" ] || unsure "the control passed"
try warning warn
[ -z "$passed" ] && gone "the exit fails the run with the warning too"
present "an exit for a missing confirmed record passed, because an earlier warning named the disk's error"
