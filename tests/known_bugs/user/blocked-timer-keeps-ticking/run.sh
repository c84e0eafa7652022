#!/bin/bash
# An interval timer whose signal is blocked or ignored costs real time for each tick, though the host is idle. At 1 ms a
# simulated day takes 6 s of CPU, and two months take six minutes. Linux leaves such a timer at rest until its signal is
# taken, and so does Tidelock's own timerfd.
# Cause: crates/kernel/src/signal/timer.rs schedules the next expiry even while the last one's signal is pending.
# Fix: arm it again when the signal is taken, and compute the overruns then.
. "$(dirname "$0")/../../lib/common.sh"
cat >idle.py <<'END'
import signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
signal.setitimer(signal.ITIMER_REAL, float(sys.argv[1]), float(sys.argv[1]))
time.sleep(3 * 86400)
END
cost() {
    echo "{ general: { stop_time: 4 d }, hosts: { h: { processes: [{ path: python3, args: /scenario/idle.py $1 }] } } }" >s.yaml
    /usr/bin/time -o ../time -f '%U %S' timeout -k 5 150 "$T" run s.yaml --out ../$1.run >"$W/out" 2>&1; rc=$?
    cpu=$(tail -1 ../time | awk '{ printf "%d", ($1 + $2) * 100 }')
}
cost 3600; small=$cpu; [ $rc = 0 ] || unsure "the control gave $rc: $(said)"
cost 0.001
[ $cpu -gt $((small * 5 + 200)) ] && bug "three idle days took ${cpu}0 ms of CPU, and ${small}0 ms with a slow timer"
[ $rc = 0 ] || unsure "status $rc: $(said)"
gone "${cpu}0 ms against ${small}0 ms"
