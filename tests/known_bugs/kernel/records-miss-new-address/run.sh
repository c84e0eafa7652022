#!/bin/bash
# What goes wrong: after a crash with `new_address`, the scenario's own A and AAAA records for that host, written as in the
#   manual (`value: '{address:proxy}'`), keep the dead address for good. Its name, group, aliases and CNAMEs follow. So a correct
#   client that looks the name up again for each try never gets through, and is blamed.
# Promise: scenario.md#faults and network.md#dns. scenario.md, `crash`: "the host takes the next of four other addresses, and DNS follows".
# Cause: net/src/dns/message.rs applies `moved` only to hosts' own names. A record's placeholder became a fixed address
#   when the scenario was read.
# Fix: keep the host in a record whose value is `{address…}`, or map each answered address through world.host_at and `moved`.
#   Or refuse the combination. `{address}` in `args` and `environment` goes stale in the same way.
. "$(dirname "$0")/../lib/common.sh"

cat > client.py <<'G'
import socket, sys, time
time.sleep(5)
for _ in range(20):
    try:
        socket.create_connection((sys.argv[1], 80), 1).close()
        sys.exit(0)
    except OSError:
        time.sleep(1)
sys.exit(f'{sys.argv[1]} is still {socket.gethostbyname(sys.argv[1])}, and proxy is {socket.gethostbyname("proxy")}')
G
echo 'import socket, time; s = socket.create_server(("", 80)); time.sleep(1000)' > server.py
scenario() {
    cat <<G
general: { stop_time: 60s }
dns: { records: [{ name: '*.apps.example', type: A, value: '{address:proxy}' }] }
hosts:
  proxy: { processes: [{ path: python3, args: -B /scenario/server.py, expected_final_state: running }] }
  client: { processes: [{ path: python3, args: -B /scenario/client.py $1 }] }
faults: [{ do: crash, hosts: proxy, at: 2s, for: 1s, new_address: true }]
G
}
simulate control < <(scenario proxy)
[ $status = 0 ] || unsure "the control, which asks for the host's own name, didn't pass"
simulate record < <(scenario shop.apps.example)
[ $status = 0 ] && gone "the record follows the host"
[ $status = 2 ] && gone "the combination is refused"
grep -q 'is still' <<< "$said" && bug "40 s after the move, $(grep -o -m 1 'shop.apps.example is still.*' <<< "$said")"
unsure "exit $status"
