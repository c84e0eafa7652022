#!/bin/bash
# What goes wrong: /proc/sys/net/ipv4/igmp_max_memberships says 20, but one socket may join far more groups. On Linux the 21st
#   IP_ADD_MEMBERSHIP gives ENOBUFS, so a program that fails there passes here.
# Promise: what Linux rejects gets Linux's errno; settings are Linux's defaults.
# Cause: net/src/stack/groups.rs, `join_group`, has no limit.
# Fix: give ENOBUFS beyond 20 IPv4 groups on a socket.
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
s, joined = socket(AF_INET, SOCK_DGRAM), 0
try:
    for i in range(30 if trigger else 20):
        s.setsockopt(IPPROTO_IP, IP_ADD_MEMBERSHIP, bytes([239, 1, 1, i, 127, 0, 0, 1])); joined += 1
except OSError: pass
print('right' if joined == 20 else 'wrong', 'joined', joined)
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
