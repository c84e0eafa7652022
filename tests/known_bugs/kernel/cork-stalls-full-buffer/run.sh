#!/bin/bash
# What goes wrong: with TCP_CORK and a send buffer that is smaller than a segment, as on loopback with an SO_SNDBUF of 8 KiB, each
#   bufferful waits for the cork's 200 ms. 512 KiB take over 6 s, against a quarter of a second on Linux 6.1 and 6.18.
# Promise: TCP follows Linux, and cork works.
# Cause: net/src/tcp/sender.rs. `room_bytes` stops a write at the buffer's exact size, so the segment can never fill, and
#   `next_segment` holds it as short. Linux goes on filling a segment that it has begun.
# Fix: let a write complete its last segment, or push when a corked writer finds the buffer full.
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
import threading
listener = create_server(('127.0.0.1', 0)); c = socket()
c.setsockopt(SOL_SOCKET, SO_SNDBUF, 8192); c.setsockopt(IPPROTO_TCP, TCP_CORK, trigger)
c.connect(listener.getsockname()); s = listener.accept()[0]; began = time.monotonic()
threading.Thread(target=c.sendall, args=(bytes(1 << 19),)).start()
s.recv(1 << 19, MSG_WAITALL); took = time.monotonic() - began
print('right' if took < 1.5 else 'wrong', f'{took:.2f} s')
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
