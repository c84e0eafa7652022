#!/bin/bash
# What goes wrong: a worker that listens nowhere is found ready by a probe of its file. Beside it an optional listener gives up with 1,
# and the script waits for that and goes on. The run fails. It used to pass. So it is with a side nats-server, whose answer to
# SIGTERM is 1, at each graceful stop.
# Promise: a correct program passes. The exit status of any child but the one that gave the sign is its parent's business.
# Cause: kernel/src/supervisor/daemons.rs note_probed takes the only listener for the server, though the probe never spoke to it.
# Fix: do so only if the probe has connected to a socket of that listener.
# Control: with `ready: { prints: up }` from the worker it passes.
T=$(realpath "$1") && W=$(mktemp -d) || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export HOME=$W XDG_CACHE_HOME=$W/cache XDG_STATE_HOME=$W/state
mkdir "$W/s" && cd "$W/s" || exit 2
cat > start.sh <<'END'
perl -MIO::Socket -e '$s = IO::Socket::INET->new(Listen => 1, LocalPort => 9100); sleep 5; exit 1' & side=$!
sleep 1
perl -le '$| = 1; open F, ">/tmp/ok"; print "up"; sleep 999' &
wait $side || echo "going on without metrics"
wait
END
try() {
    echo "{ general: { stop_time: 30s }, hosts: { h: { processes:
        [{ path: sh, args: /scenario/start.sh, ready: { $2 }, expected_final_state: running }] } } }" > s.yaml
    "$T" run s.yaml --out "../$1" >&2
    echo $?
}
[ "$(try control 'prints: up')" = 0 ] || exit 2
case $(try it 'run: [test, -e, /tmp/ok]') in 1) echo "the side program is blamed"; exit 1 ;; 0) exit 0 ;; *) exit 2 ;; esac
