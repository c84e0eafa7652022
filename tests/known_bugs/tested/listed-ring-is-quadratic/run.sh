#!/bin/bash
# A listed ring of N hosts makes about N * N / 4 strikes, though no host sends a packet.
# Cause: a firewall names one run of consecutive ids, and `Ring::new` in crates/scenario/src/faults/ring.rs scatters the hosts.
# Fix: let a fault name a set that the world holds once.
. "$(dirname "$0")/../../lib/common.sh"
records() {
    printf '%s\n' 'general: { stop_time: 3s }' "hosts: { h: { count: $1, processes: [] } }" 'faults: [{ do: ring, hosts: h, at: 1s, for: 1s }]' > s.yaml
    t run s.yaml --out "$W/$1.run" && t verify "$W/$1.run" && grep -o '[0-9]* records' "$W/out" | cut -d' ' -f1
}
few=$(records 50) && many=$(records 400) || unsure "$(said 2)"
((many < 16 * few)) && gone "eight times the hosts make $many records for $few"
bug "eight times the hosts make $many records for $few"
