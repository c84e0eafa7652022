#!/bin/bash
# What goes wrong: a `link` fault that only adds latency to what a host receives from a peer drops packets once 64 MiB are on their
#   way, and the trace calls that a `partition`. At the default 1 Gbit that is from about half a second on: with 1 s, 40% of a
#   stream of datagrams are lost. The same latency, aimed from the sender's side or at the whole link, loses none.
# Promise: scenario.md#faults and network.md#queues (each drop has its reason in the trace). No page names this limit.
# Cause: net/src/node/faults.rs, Node::intercepts, keeps delayed packets in filter.rs's HeldPackets, which has MAX_HELD_BYTES,
#   and records Event::Firewalled when that is full.
# Fix: don't limit packets that are only delayed, since the link's rate bounds them. Call a hold's overflow `queue_full`.
. "$(dirname "$0")/../lib/common.sh"

cat > peer.py <<'G'
import socket, time
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if socket.gethostname() == 'sender':
    s.connect(('receiver', 9000))
    time.sleep(2)
    for _ in range(100_000):
        s.send(bytes(1400))
else:
    s.bind(('', 9000))
    s.settimeout(10)
    count = 0
    try:
        while s.recv(1500):
            count += 1
    except TimeoutError:
        print('got', count)
G
count() {
    simulate "$1" <<G
general: { stop_time: 100s }
hosts:
  sender: { processes: [{ path: python3, args: -B /scenario/peer.py }] }
  receiver: { processes: [{ path: python3, args: -B /scenario/peer.py }] }
faults: [{ do: link, at: 1s, hosts: $1, peers: $2, latency: 1s }]
G
    got=$(grep -o 'receiver: got [0-9]*' <<< "$said" | cut -d' ' -f3)
}
count sender receiver; [ "$got" = 100000 ] || unsure "the control, aimed at the sender, got '$got'"
count receiver sender
[ "$got" = 100000 ] && gone "latency loses nothing"
[ -n "$got" ] && bug "a fault that only adds 1 s of latency let $got of 100000 datagrams through"
unsure "exit $status"
