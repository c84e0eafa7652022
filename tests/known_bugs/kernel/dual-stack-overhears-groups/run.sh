#!/bin/bash
# What goes wrong: an AF_INET6 socket that is bound to :: gets the IPv4 multicasts of groups that only other sockets have joined.
#   On Linux it gets none, since IP_MULTICAST_ALL is 0 for it. So a dual-stack listener that forgets to join passes.
# Promise: sockets behave as on Linux 6.1.
# Cause: kernel/src/socket/options/ip.rs and the stack's `multicast_all.v4` default to 1 for both families.
# Fix: make it 0 for AF_INET6.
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
member = socket(AF_INET, SOCK_DGRAM)
member.setsockopt(IPPROTO_IP, IP_ADD_MEMBERSHIP, bytes([239, 1, 1, 1, 127, 0, 0, 1]))
member.setsockopt(IPPROTO_IP, IP_MULTICAST_IF, bytes([127, 0, 0, 1]))
s = socket(AF_INET6 if trigger else AF_INET, SOCK_DGRAM); s.bind(('', 7777)); s.settimeout(1)
member.sendto(b'x', ('239.1.1.1', 7777))
try: heard = bool(s.recv(1))
except TimeoutError: heard = False
print('right' if heard != trigger else 'wrong', 'heard', heard)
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
