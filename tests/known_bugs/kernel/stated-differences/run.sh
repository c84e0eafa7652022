#!/bin/bash
# What goes wrong: untouched pages count as resident, free memory never falls, and faults, context switches and `/proc/PID/io` stay
#   zero. So a server that sheds load by such a figure does so too early, or never.
# Promise: syscalls.md (calls behave as on Linux, or stop the run by name).
# Cause: only the real machine sees pages being touched, and nothing counts the rest. journal/bugs/stated-differences.md has more.
. "$(dirname "$0")/../lib/common.sh"

cat > figures.py <<'G'
import mmap, re, resource, time
def figure(file: str, name: str) -> int:
    return int(re.findall(name + r":\s*(\d+)", open("/proc/" + file).read())[0])
free, pages = figure("meminfo", "MemFree"), mmap.mmap(-1, 256 << 20, mmap.MAP_PRIVATE)
resident = figure("self/status", "VmRSS")
pages[::4096] = b"x" * 65536
time.sleep(0.01)
usage = resource.getrusage(resource.RUSAGE_SELF)
right = dict(resident=resident < 256 << 10, free=figure("meminfo", "MemFree") != free, faults=usage.ru_minflt,
             switches=usage.ru_nvcsw, io=figure("self/io", "rchar"))
print("made up:", *[name for name in right if not right[name]] or ["nothing"])
G
simulate figures <<< "{ general: { stop_time: 9s }, hosts: { a: { processes: [{ path: python3, args: -IB /scenario/figures.py }] } } }"
wrong=$(grep -o 'made up: .*' <<< "$said") || unsure "exit $status"
[ "$wrong" = 'made up: nothing' ] && gone "all the figures move"
bug "$wrong"
