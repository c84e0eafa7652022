#!/bin/bash
# Each route that a program adds or deletes costs time in proportion to the host's table. 200,000 routes by netlink, a
# fifth of a BGP table, were unfinished after 97 s of CPU. 20,000 take 1.3 s, and 0.5 s on Linux.
# Cause: crates/net/src/routing/routes.rs keeps one sorted Vec of large entries, so insert_route, remove_route and
# remove_routes move all that follows.
# Fix: a BTreeMap by `Key`, or such a map once the list has a few hundred entries.
. "$(dirname "$0")/../../lib/common.sh"
cat >feed.py <<'END'
import socket, struct, sys
count, step = int(sys.argv[1]), int(sys.argv[2])
link = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
def ask(kind, flags, number):
    body = struct.pack('8BI', 2, 24, 0, 0, 254, 186, 0, 6, 0)  # a /24 blackhole
    body += struct.pack('HH', 8, 1) + struct.pack('!I', (32 << 24) + (number << 8))
    link.send(struct.pack('IHHII', 16 + len(body), kind, flags, 0, 0) + body)
    assert link.recv(4096)[16:20] == bytes(4)
for first in range(0, count, step):
    numbers = [(first + n) * 7919 % count for n in range(step)]
    for number in numbers: ask(24, 0x605, number)
    for number in numbers: ask(25, 5, number)
END
# The same 240,000 requests, with a table of at most so many routes. Leaves hundredths of CPU seconds in $cpu.
cost() {
    echo "{ general: { stop_time: 1 min }, hosts: { router: { user: root, processes: [{ path: python3, args: /scenario/feed.py 120000 $1 }] } } }" >s.yaml
    /usr/bin/time -o ../time -f '%U %S' timeout -k 5 150 "$T" run s.yaml --out ../$1.run >"$W/out" 2>&1; rc=$?
    cpu=$(tail -1 ../time | awk '{ printf "%d", ($1 + $2) * 100 }')
}
cost 100; small=$cpu
[ $rc = 0 ] || unsure "the control gave $rc: $(said)"
cost 120000
[ $rc = 3 ] && gone "refused by name: $(said)"
[ $cpu -gt $((small * 6)) ] && bug "a table of 120,000 routes took ${cpu}0 ms of CPU (status $rc), and as many requests on a small table ${small}0 ms"
[ $rc = 0 ] || unsure "status $rc: $(said)"
gone "${cpu}0 ms against ${small}0 ms"
