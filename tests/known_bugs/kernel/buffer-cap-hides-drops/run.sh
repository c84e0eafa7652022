#!/bin/bash
# What goes wrong: net.core.rmem_max and wmem_max are 4 MiB, where Linux 6.1 has 212,992. A receiver that asks for a large
#   SO_RCVBUF gets 8 MiB in place of 416 KiB, so it keeps all of a burst of 2,000 datagrams, of which Debian 12's Linux 6.1 keeps
#   185. That classic loss never shows. (Linux 6.18 has 4 MiB, but uname and tcp_rmem are 6.1's.)
# Promise: calls behave as on Linux 6.1, and settings are Linux's defaults but for the table in sockets.md, which lacks these.
# Cause: kernel/src/socket/tuning.rs, `Tunable::values`.
# Fix: make the default 212,992. Or list it in that table, and then drop this script.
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
s = socket(AF_INET, SOCK_DGRAM); s.bind(('127.0.0.1', 0)); s.setblocking(False)
s.setsockopt(SOL_SOCKET, SO_RCVBUF, 4 << 20 if trigger else 212992)
c, kept = socket(AF_INET, SOCK_DGRAM), 0
for _ in range(2000): c.sendto(bytes(1200), s.getsockname())
try:
    while s.recv(1): kept += 1
except BlockingIOError: pass
print('right' if kept < 400 else 'wrong', 'kept', kept, 'of 2000 in', s.getsockopt(SOL_SOCKET, SO_RCVBUF))
E
sim() {
    cat >s.yaml <<E
general: { stop_time: 300s }
hosts:
  a: { processes: [{ path: /usr/bin/python3, args: /scenario/p.py $1 }] }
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
