#!/bin/bash
# What goes wrong: a fault with `ports` doesn't see IPv6 datagrams that are larger than one packet. They pass a `firewall`
#   on their port, and a `hold` or `link` there leaves them alone, in silence. Over IPv4 only the first fragment is
#   struck, so a `hold` of over 30 s loses the datagram, and `duplication` never doubles it.
# Promise: scenario.md#faults. scenario.md: `firewall` "drops it"; `hold` "holds it up, and then lets it go in order".
# Cause: protocol/src/record/packet.rs, transport, doesn't step over IPv6's fragment header, so ports_of gives zeros
#   to net/src/node/faults.rs, Node::fits. Later fragments of either family have no ports.
# Fix: read the ports of an IPv6 first fragment, and let later fragments follow their first (by source and id).
. "$(dirname "$0")/../lib/common.sh"

cat > peer.py <<'G'
import socket, sys, time
family, size = getattr(socket, sys.argv[1]), int(sys.argv[2])
s = socket.socket(family, socket.SOCK_DGRAM)
if socket.gethostname() == 'sender':
    time.sleep(2)
    for datagram in [b'ping'] + [bytes(size)] * 5:
        s.sendto(datagram, socket.getaddrinfo('receiver', 7000, family)[0][4])
else:
    s.bind(('', 7000))
    s.settimeout(5)
    count = 0
    try:
        while True:
            count += len(s.recv(65536)) == size
    except TimeoutError:
        print('got', count)
G
count() {
    simulate "$1-$2" <<G
general: { stop_time: 20s }
hosts:
  sender: { processes: [{ path: python3, args: -B /scenario/peer.py $1 $2 }] }
  receiver: { processes: [{ path: python3, args: -B /scenario/peer.py $1 $2 }] }
faults: [{ do: firewall, at: 1s, hosts: receiver, ports: 7000 }]
G
    got=$(grep -o 'receiver: got [0-9]*' <<< "$said" | cut -d' ' -f3)
}
count AF_INET6 1000; [ "$got" = 0 ] || unsure "the control, with small datagrams, got '$got'"
count AF_INET 2000; [ "$got" = 0 ] || unsure "the control, over IPv4, got '$got'"
count AF_INET6 2000
[ "$got" = 0 ] && gone "the firewall drops large IPv6 datagrams too"
[ -n "$got" ] && bug "$got of 5 IPv6 datagrams of 2,000 bytes passed the firewall on their port"
unsure "exit $status"
