#!/bin/bash
# What goes wrong: TCP_USER_TIMEOUT ends a connection on which nothing was lost or sent twice, whenever it is shorter than a round
#   trip or a delayed ACK. With 500 ms on a lossless path of 300 ms each way, both connect and the first request give ETIMEDOUT.
#   On Linux 6.1 with `netem delay 300ms` both succeed. Real timeouts come early too: with 300 ms, an unanswered connect ends
#   after 0.3 s (Linux: 1.03 s). On a listener with TCP_DEFER_ACCEPT, the option also ends handshakes that Linux keeps.
# Promise: TCP and its options behave as on Linux 6.1, so a correct program isn't blamed.
# Cause: net/src/tcp/timers.rs, `give_up_at`, counts from `stalled_since`, the first transmission. Linux looks at the option only
#   once the retransmission timer has fired, and for data counts from the first retransmission.
# Fix: count from `first_rto` for data, and from the first probe for a closed window. Never end a connect before its first RTO,
#   and ignore the option in a listener's handshakes.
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
if sys.argv[1] == 'server':
    listener = create_server(('', 80))
    while True:
        try:
            with listener.accept()[0] as c: c.settimeout(3); c.send(c.recv(1))
        except OSError: pass
got = []
for when in 'before connect', 'after connect':
    time.sleep(5)
    c = socket()
    limit = lambda: c.setsockopt(IPPROTO_TCP, TCP_USER_TIMEOUT, 500 if trigger else 5000)
    try:
        if when == 'before connect': limit()
        c.connect(('server', 80)); limit(); c.send(b'x'); got.append(c.recv(1))
    except OSError as e: got.append(f'set {when}: {e}')
print('right' if got == [b'x'] * 2 else 'wrong', got)
E
sim() {
    cat >s.yaml <<E
general: { stop_time: 300s }
host_option_defaults: { latency: 150ms }
hosts:
  a: { processes: [{ path: /usr/bin/python3, args: /scenario/p.py $1 }] }
  server: { processes: [{ path: /usr/bin/python3, args: /scenario/p.py server, expected_final_state: running }] }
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
