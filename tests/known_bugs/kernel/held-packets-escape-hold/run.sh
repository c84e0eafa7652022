#!/bin/bash
# What goes wrong: where two `hold` faults overlap, the packets that the first has caught go on when the first ends, in the
#   middle of the second. With holds for 1..6 s and 4..24 s, a datagram sent at 2 s arrives at 6 s, and one sent at 5 s at 24 s.
# Promise: scenario.md#faults ("in any combination"). scenario.md, `hold`: "holds it up".
# Cause: net/src/filter.rs, Filter::offer, and node/faults.rs, Node::intercepts, fix a packet's release when it is caught.
#   Filter::add_rule and add_hold don't look at those that are held. (A later `firewall` does get them.)
# Fix: when a packet's release comes, ask again whether a hold covers it.
. "$(dirname "$0")/../lib/common.sh"

cat > peer.py <<'G'
import socket, time
s = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
if socket.gethostname() == 'sender':
    time.sleep(2)
    s.sendto(b'vote', ('receiver', 7000))
else:
    s.bind(('', 7000))
    s.recv(99)
    print('arrived at', round(time.time() - 946684800))
G
arrival() {
    simulate "$1" <<G
general: { stop_time: 40s }
hosts:
  sender: { processes: [{ path: python3, args: -B /scenario/peer.py }] }
  receiver: { processes: [{ path: python3, args: -B /scenario/peer.py }] }
faults: [$2]
G
    at=$(grep -o 'receiver: arrived at [0-9]*' <<< "$said" | cut -d' ' -f4)
}
arrival control '{ do: hold, hosts: sender, at: 1s, for: 23s }'
[ "$at" = 24 ] || unsure "under one hold until 24 s it arrived at '$at'"
arrival two '{ do: hold, hosts: sender, at: 1s, for: 5s }, { do: hold, hosts: sender, at: 4s, for: 20s }'
[ "$at" = 24 ] && gone "it waited for the end of both holds"
[ -n "$at" ] && bug "a datagram left a host at $at s, whose traffic is held from 1 s to 24 s without a gap"
unsure "exit $status"
