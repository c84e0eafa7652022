#!/bin/bash
# Churn with `new_identity`, and the faults `new_address` and `move`, cost the square of the population, in time, memory and trace.
# Every host that gets a new address sends a notice to every other host, which wakes it, and both record that, though
# the two never talk. For 4,000 idle peers with five new addresses each, a minute doesn't fit 4 GiB or 70 core-seconds, where the
# same peers without them take 1 GiB and 12. Churn is meant for just such populations.
# Cause: kernel/src/supervisor/faults/effects.rs, move_to, and kernel/src/supervisor/roaming.rs, roam: `for host in
# kernel.world.hosts() { notice::send(…) }`.
# Fix: churn's absences and listed moves are drawn before the run, so put each host's addresses by time in the world, and look
# them up. Send notices only for moves that a call or a line sets off.
. "$(dirname "$0")/../../lib/common.sh"
echo 'int pause(void); int main(void) { return pause(); }' > guest.c
cc -O1 -fPIE -pie -o guest guest.c || unsure "no compiler"
records() { # How many records a run of so many hosts has, with these further keys of churn.
    cat > s.yaml <<Y
general: { stop_time: 30s }
hosts:
  peer: { count: $1, latency: 5ms..50ms, processes: [{ path: ./guest, expected_final_state: running }] }
faults: [{ do: churn, hosts: peer, online: 5s..15s, offline: 1s..3s $2 }]
Y
    rm -rf "$W/s.run"
    t run s.yaml --workers 2 --out "$W/s.run" && t verify "$W/s.run" && grep -o '[0-9]* records' "$W/out" | cut -d' ' -f1
}
few=$(records 150) && many=$(records 900) || unsure "the control failed: $(said 2)"
[ "$many" -lt $((few * 9)) ] || unsure "the control grows from $few to $many records"
few_new=$(records 150 ', new_identity: 100%') && many_new=$(records 900 ', new_identity: 100%') || unsure "$(said 2)"
[ "$many_new" -lt $((few_new * 9)) ] && gone "six times the hosts make $many_new records for $few_new"
bug "six times the hosts make $many_new records for $few_new with new identities, and $many for $few without"
