#!/bin/bash
# What goes wrong: a daemon allocates 256 MiB and touches one page. A `memory_limit` of 64 MiB kills it, and the run fails.
#   A control group's limit counts only the pages that were touched.
# The promise: syscalls.md. scenario.md states the rule, and journal/fault-targets.md admits that it overstates.
# The cause: the fault goes by committed bytes, since touched pages depend on the machine.
# A fix: under that fault only, trap the first touch of each page, which the journal says would be exact.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
cat > daemon.c <<'END'
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    *(volatile char *)malloc(atol(words[1]) << 20) = 1;
    pause();
}
END
gcc -O2 -o daemon daemon.c || unsure "no compiler"
try() {
    simulate "mib$1" <<END
general: { stop_time: 5s }
hosts: { host: { processes: [{ path: ./daemon, args: "$1", expected_final_state: running }] } }
faults: [{ do: memory_limit, at: 1s, size: 64 MiB }]
END
}
try 1
[ $status = 0 ] || unsure "the control exited with $status"
try 256
case $status in
    0) gone "untouched pages don't count" ;;
    1) present "a daemon that had touched one page of 256 MiB was killed by a limit of 64 MiB, and blamed" ;;
    *) unsure "exit $status" ;;
esac
