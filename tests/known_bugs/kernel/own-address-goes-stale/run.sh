#!/bin/bash
# What goes wrong: after a crash with `new_address`, a server that binds to `{address}` is started with the host's old address,
#   gets EADDRNOTAVAIL and is blamed. One that binds to `{name}` passes.
# Promise: scenario.md, where `{address}` stands for the host's address.
# Cause: scenario/src/placeholders.rs fills in texts once, before the run.
# Fix: keep the placeholder in the host's plan, and fill it in at each start.
. "$(dirname "$0")/../lib/common.sh"

echo 'import socket, sys, time; s = socket.create_server((sys.argv[1], 80)); time.sleep(99)' > server.py
scenario() {
    cat <<G
general: { stop_time: 9s }
hosts:
  db: { processes: [{ path: python3, args: '-B /scenario/server.py $1', expected_final_state: running }] }
faults: [{ do: crash, at: 2s, for: 1s, new_address: true }]
G
}
simulate control < <(scenario '{name}')
[ $status = 0 ] || unsure "the control, which binds to its name, didn't pass"
simulate address < <(scenario '{address}')
[ $status = 0 ] && gone "the server is given the new address"
grep -q 'Cannot assign' <<< "$said" && bug "the server was started with its host's old address"
unsure "exit $status"
