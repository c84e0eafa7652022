#!/bin/bash
# What goes wrong: recvmsg(MSG_ERRQUEUE) gives only IP_RECVERR, though SO_TIMESTAMP, IP_PKTINFO and IP_RECVTTL are on. Linux gives
#   all four for an ICMP error, which is how a prober learns when and from how far it came. Nothing stops the run.
# Promise: a setting is obeyed or stops the run.
# Cause: kernel/src/socket/inet/datagram.rs, `receive_error`, calls only `describe_error`; `QueuedError` keeps no header or time.
# Fix: keep the ICMP packet's arrival, destination and hop limit, and describe them first.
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
s = socket(AF_INET, SOCK_DGRAM)
options = [(0, 11)] + [(SOL_SOCKET, 29), (0, 8), (0, 12)] * trigger
for option in options: s.setsockopt(*option, 1)
s.sendto(b'x', ('127.0.0.1', 9)); time.sleep(.1)
got = [it[:2] for it in s.recvmsg(9, 999, MSG_ERRQUEUE)[1]]
print('right' if len(got) == len(options) else 'wrong', got)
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
