"""counters.py: makes some traffic on loopback, and prints the counters that don't depend on timing.

It is meant for a network namespace of its own, in which nothing else has happened.
"""
import select, socket, struct

ANY = ("127.0.0.1", 0)
wait_for = lambda it: select.select([it], [], [])


def bound(kind, address=ANY):
    it = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET, kind)
    it.bind(address)
    return it


def show_table(path, wanted):
    lines = [line.split() for line in open(path)]
    for (title, *names), (_, *values) in zip(lines[::2], lines[1::2]):
        for name in wanted.get(title, "").split():
            print(title, name, values[names.index(name)])


for address in ANY, ("::1", 0):
    udp, closed = bound(socket.SOCK_DGRAM, address), bound(socket.SOCK_DGRAM, address)
    for length in 10, 100, 1000:
        udp.sendto(bytes(length), udp.getsockname()), udp.recv(2000)
    udp.connect(closed.getsockname()), closed.close(), udp.send(b"refused"), wait_for(udp)
full = bound(socket.SOCK_DGRAM)
full.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
for _ in range(4):
    full.sendto(bytes(5000), full.getsockname())
group = bound(socket.SOCK_DGRAM, ("0.0.0.0", 0))

show_table("/proc/net/snmp", {
    "Ip:": "Forwarding DefaultTTL InReceives InDelivers OutRequests",
    "Icmp:": "InMsgs InDestUnreachs OutMsgs OutDestUnreachs",
    "Udp:": "InDatagrams NoPorts InErrors OutDatagrams RcvbufErrors",
})
show_table("/proc/net/netstat", {"IpExt:": "InOctets OutOctets"})
six = dict(line.split() for line in open("/proc/net/snmp6"))
print(*(f"{name} {six[name]}" for name in ["Ip6InReceives", "Ip6OutOctets", "Icmp6InDestUnreachs", "Udp6InDatagrams", "Udp6NoPorts"]))
print(*(six[name] for name in ["Ip6InHdrErrors", "Ip6OutNoRoutes", "Icmp6InErrors", "Icmp6OutPktTooBigs", "Icmp6InRedirects"]))
print(*(line for line in open("/proc/net/dev") if "lo:" in line))
print(open("/sys/class/net/lo/statistics/rx_bytes").read(), open("/sys/class/net/lo/statistics/tx_packets").read())
print("drops", sorted(line.split()[-1] for line in open("/proc/net/udp").readlines()[1:]))
# Linux reports a new member a few milliseconds later, so the counters above must be read first.
group.setsockopt(socket.SOL_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.1.2.3") + socket.inet_aton(ANY[0]))
print([line.split()[:2] for line in open("/proc/net/igmp").readlines()[2:4]])

listener, refuser = bound(socket.SOCK_STREAM), bound(socket.SOCK_STREAM)
listener.listen()
socket.socket().connect_ex(refuser.getsockname())
clients = [socket.create_connection(listener.getsockname()) for _ in range(3)]
server, _ = listener.accept()
clients[0].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
clients[0].close(), wait_for(server)
show_table("/proc/net/snmp", {"Tcp:": "MaxConn ActiveOpens PassiveOpens AttemptFails EstabResets CurrEstab InSegs OutSegs RetransSegs OutRsts"})
print("waiting", [line.split()[4] for line in open("/proc/net/tcp") if line.split()[3] == "0A"])
print([line.split()[:3] for line in open("/proc/net/sockstat") if line[:4] in ("TCP:", "UDP:")])
