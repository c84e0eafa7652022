#!/bin/bash
# What goes wrong: a `hold` of one second, aimed at one port (or at one peer both ways), cuts the host off from ALL peers for
#   54 s after it has ended. It takes a blocking UDP sender on that port, which its 10 Mbit link normally paces. The
#   hold takes 64 MiB from that sender at once and drops the rest. Afterwards no other packet may leave until the link has
#   carried them. So heartbeats to a third host stop, and a correct system is blamed. A hold of ALL its traffic costs 1.1 s.
#   With `chaos` and a `longest_outage` of 2 s, 2 of 70 seeds of such a system were silent for 26 s and 54 s (chaos.md#failures).
# Promise: scenario.md#faults (a fault strikes its target, and "is undone after this long") and network.md#queues. network.md: "A host doesn't drop its
#   own data... A sender of datagrams blocks when its buffer is full."
# Cause: net/src/filter.rs, Filter::offer. A clog's packets take no room, so nobody waits for them, and once they are
#   released every other flow is queued behind them.
# Fix: keep held datagrams charged to their socket, and keep order only within the traffic that the hold was aimed at.
. "$(dirname "$0")/../lib/common.sh"

cat > node.py <<'G'
import socket, sys, threading, time
now = lambda: time.time() - 946684800
udp = lambda: socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
def stream():
    s, sink = udp(), socket.gethostbyname('sink')
    while now() < 10:
        s.sendto(bytes(1400), (sink, 9000))
if socket.gethostname() == 'leader':
    time.sleep(0.1)
    beats = socket.create_connection(('follower', 7000))
    threading.Thread(target=stream).start()
    while now() < 90:
        beats.send(b'.')
        time.sleep(0.1)
else:
    beats, last, gap = socket.create_server(('', 7000)).accept()[0], now(), 0
    while beats.recv(999):
        gap, last = max(gap, now() - last), now()
    print('longest silence: %.1f s' % gap)
    sys.exit(gap > 10)
G
scenario() {
    cat <<G
general: { stop_time: 100s }
hosts:
  leader: { bandwidth: 10 Mbit, processes: [{ path: python3, args: -B /scenario/node.py }] }
  follower: { processes: [{ path: python3, args: -B /scenario/node.py }] }
  sink: {}
faults: [{ do: hold, hosts: leader, at: 2s, for: 1s $1 }]
G
}
silence() { grep -o -m 1 'longest silence: .*' <<< "$said" | cut -d' ' -f3-; }
simulate control < <(scenario '')
[ $status = 0 ] || unsure "the control, which holds all traffic for that second, didn't pass"
whole=$(silence)
simulate narrow < <(scenario ', ports: 9000')
[ $status = 0 ] && gone "the heartbeats paused for $(silence)"
[ $status = 1 ] && [ -n "$(silence)" ] && bug "a hold of 1 s on another port and peer stopped the heartbeats for $(silence); a hold of everything, for $whole"
unsure "exit $status"
