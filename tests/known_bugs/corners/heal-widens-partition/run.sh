#!/bin/bash
# What goes wrong: a partition cuts client0 from its NAT. If the scenario has a `heal` anywhere, even after the
#   partition's end, client1 behind the same NAT is cut off too, and a correct run fails.
# Promise: scenario.md#faults (a partition "drops packets between `hosts` and the other `peers`", in any combination); scenario.md#values.
# Cause: crates/scenario/src/faults/draw.rs, as_firewall turns the partition into a firewall, which goes by addresses.
# Fix: have a partition go by the hosts that send and receive, whether or not it can be healed.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

echo 'use IO::Socket::INET; $s = IO::Socket::INET->new(LocalPort => 80, Listen => 5); 1 while $s->accept' >p/server.pl
echo 'use IO::Socket::INET; IO::Socket::INET->new(PeerAddr => "server:80", Timeout => 2) or exit 1' >p/client.pl
try() {
    cat >p/$1.yaml <<END
general: { stop_time: 60s }
hosts:
  server: { processes: [{ path: perl, args: /scenario/server.pl, expected_final_state: running }] }
  router: { nat: symmetric }
  client0: { behind: router, processes: [{ path: perl, args: /scenario/client.pl, start_time: 5s, expected_final_state: { exited: 1 } }] }
  client1: { behind: router, processes: [{ path: perl, args: /scenario/client.pl, start_time: 5s }] }
faults: [{ do: partition, at: 1s, for: 20s, hosts: router, peers: client0 }, $2]
END
    simulate $1
}
try plain || unsure "the control: $(said 5)"
try healed '{ do: heal, at: 50s }' && gone "only client0 is cut off"
grep -q '^failed: client1' out && bug "$(grep -m1 '^failed: client1' out)"
unsure "$(said 5)"
