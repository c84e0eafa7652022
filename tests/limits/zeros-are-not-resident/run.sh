#!/bin/bash
# What goes wrong: a process fills 100 MiB with zeros, and its resident memory doesn't grow. A check of that figure misses such a leak.
# The promise: syscalls.md (calls behave as on Linux, or stop the run by name).
# The cause: only the real machine sees a page being touched, so the kernel goes by what the page holds.
# A fix: follow first stores, as a container's limit does. journal/residency.md says what that would cost.
. "$(dirname "$(realpath "$0")")/../../known_bugs/known/lib/common.sh"
cat > fill.py <<'END'
import sys
held = bytearray([int(sys.argv[1])]) * (100 << 20)
assert int(open("/proc/self/statm").read().split()[1]) >> 8 >= 100
END
try() { simulate "byte$1" <<< "{ general: { stop_time: 5s }, hosts: { host: { processes: [{ path: python3, args: -I /scenario/fill.py $1 }] } } }"; }
try 1
[ $status = 0 ] || unsure "the control exited with $status"
try 0
case $status in
    0) gone "zeros count as resident" ;;
    1) present "100 MiB of zeros are not resident" ;;
    *) unsure "exit $status" ;;
esac
