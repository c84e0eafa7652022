#!/bin/bash
# What goes wrong: a `hold` with `direction: in` ends early, in silence, if its host reboots meanwhile. Every other fault of
#   the network, and the same `hold` with `ports`, lasts through a reboot.
# The promise: scenario.md#faults; scenario.md, `for`: "it is undone after this long".
# The cause: crates/net/src/node/faults.rs, `hold_in`, keeps the hold in `moderated_until`, which a power cut sets to zero
#   (crates/net/src/node/mod.rs).
# A fix: keep it with the other holds, in the `Filter`.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

cat > udp.py <<'END'
import socket, sys, time
udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
udp.bind(("", 7000))
while sys.argv[1] == "send":
    udp.sendto(b"x", (sys.argv[2], 7000))
    time.sleep(0.5)
while udp.recv(1):
    if 11 < time.time() - 946684800 < 19:
        print("heard during the hold", flush=True)
END
scenario() {
    cat <<END
general: { stop_time: 25s }
hosts:
  db: { processes: [{ path: python3, args: /scenario/udp.py receive, expected_final_state: running }] }
  peer: { processes: [{ path: python3, args: '/scenario/udp.py send {address:db}', expected_final_state: running }] }
faults:
  - { do: hold, at: 10s, for: 10s, hosts: db, direction: in $1 }
  - { do: crash, at: 13s, for: 2s, hosts: db }
checks: [{ must_not_print: heard, hosts: db }]
END
}
scenario ', ports: 7000' > control.yaml
scenario '' > whole.yaml

simulate control
[ $status = 0 ] || unknown "a hold on one port doesn't outlast the reboot"
simulate whole
[ $status = 0 ] && fixed "the hold outlasts the reboot"
grep -q 'heard during' ../whole.log && broken "$(grep -m 1 '^failed' ../whole.log)"
unknown "exit status $status"
