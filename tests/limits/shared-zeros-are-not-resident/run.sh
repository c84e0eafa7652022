#!/bin/bash
# What goes wrong: a process fills 100 MiB of shared memory with zeros, and its resident memory doesn't grow.
# The promise: syscalls.md (calls behave as on Linux, or stop the run by name).
# The cause: only private pages can have their first stores watched, so for others the kernel goes by what they hold.
# A fix: watch shared anonymous mappings too, for loads as well. journal/residency.md has the design for private ones.
. "$(dirname "$(realpath "$0")")/../../known_bugs/known/lib/common.sh"
cat > fill.py <<'END'
import mmap, sys
held = mmap.mmap(-1, 100 << 20, mmap.MAP_SHARED)
held[::4096] = bytes([int(sys.argv[1])]) * (100 << 8)
assert int(open("/proc/self/statm").read().split()[1]) >> 8 >= 100
END
try() { simulate "byte$1" <<< "{ general: { stop_time: 5s }, hosts: { host: { processes: [{ path: python3, args: -I /scenario/fill.py $1 }] } } }"; }
try 1
[ $status = 0 ] || unsure "the control exited with $status"
try 0
case $status in
    0) gone "shared zeros count as resident" ;;
    1) present "100 MiB of shared zeros are not resident" ;;
    *) unsure "exit $status" ;;
esac
