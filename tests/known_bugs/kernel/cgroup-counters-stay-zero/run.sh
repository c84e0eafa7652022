#!/bin/bash
# What goes wrong: a guest's control group says 0 for memory.current, memory.peak, pids.peak and cpu.stat, while its process holds
#   80 MiB and, being counted, has used CPU time by its own clock. A server that sheds load by those figures never does.
# Promise: only the counters that limits.md lists stay zero; what is lacking in the control group stops the run by name.
# Cause: kernel/src/procfs/sys.rs, `CONTROL_GROUP`, has them as fixed texts.
# Fix: compose them from the figures that /proc already gives, or list them in limits.md and drop this script.
set -u
unknown() { echo "can't tell: $*"; exit 2; }
[ -x "${1:-}" ] || unknown "give the path of tidelock"
T=$(realpath "$1"); W=$(mktemp -d) || exit 2
trap 'cd /; rm -rf "$W"' EXIT
mkdir "$W/home" "$W/tmp" "$W/s"; cd "$W/s" || exit 2
export HOME=$W/home XDG_CACHE_HOME=$W/home/cache XDG_STATE_HOME=$W/home/state TMPDIR=$W/tmp
cat >p.py <<'E'
import os, sys, time
from socket import *
trigger = sys.argv[1] == 'trigger'
held = b'x' * (80 << 20); sum(range(10**6))
word = lambda path, i: int(open(path).read().split()[i])
if trigger:
    got = {f: word('/sys/fs/cgroup/' + f, f == 'cpu.stat') for f in ('memory.current', 'memory.peak', 'pids.peak', 'cpu.stat')}
else:
    got = {'resident pages': word('/proc/self/statm', 1), 'cpu': time.process_time()}
print('right' if all(got.values()) else 'wrong', got)
E
sim() {
    cat >s.yaml <<E
general: { stop_time: 300s }
hosts:
  a: { execution: counted, processes: [{ path: /usr/bin/python3, args: /scenario/p.py $1 }] }
E
    timeout -k 5 50 "$T" run s.yaml --out "../$1.run" --workers 1 >../log 2>&1
    case $?$1 in
        0*) OUT=$(cat "../$1.run/hosts/a/"*.stdout); echo "$1: $OUT" ;;
        3trigger) echo "gone: a named stop"; exit 0 ;;
        *) unknown "$(tail -n 3 ../log)" ;;
    esac
}
sim control; [[ $OUT == right* ]] || unknown "the control fails"
sim trigger
case $OUT in right*) echo gone; exit 0 ;; wrong*) echo bug; exit 1 ;; *) unknown "no answer" ;; esac
