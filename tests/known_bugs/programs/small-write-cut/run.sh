#!/bin/bash
# What goes wrong: plain `chaos: true` cuts a TCP write of 10 bytes, just after `select` has called the socket writable and
#   SIOCOUTQ has shown a few bytes in a buffer of 46 kB. Linux takes such a write whole unless it runs out of memory. A program
#   that checks for room first fails in most seeds. Slurm's slurmstepd meets it too, and logs an error.
# Promise: chaos.md, "Any real machine may do these to a correct program"; scenario.md, "where Linux could do that". syscalls.md.
# Cause: kernel/src/socket/inet/stream.rs, `cut_write`: once one byte is unsent, as under Nagle's algorithm, any write may be cut
#   to one byte. Unlike `cut_read`, it doesn't ask whether the program could know better.
# Fix: remember the room that poll, epoll or SIOCOUTQ has promised, and cut no write that fits in it. Cut inside a segment
#   only if more than Linux's least send buffer is queued.
. "$(dirname "$0")/../lib/common.sh"
cp "$HERE/peer.py" .
sweep() {
    cat >"$1.yaml" <<END
general: { stop_time: 60s, stop_at_first_failure: true }
chaos: $2
hosts:
  a: { processes: [{ path: /usr/bin/python3, args: /scenario/peer.py server }] }
  b: { processes: [{ path: /usr/bin/python3, args: /scenario/peer.py a }] }
END
    timeout 100 "$TIDELOCK" sweep "$1.yaml" --seeds 1..20 --store "../$1.store" --jobs 2 >"../$1.log" 2>&1
}
sweep control '{ without: [short_write] }' || unknown "the control, with no short writes, didn't pass"
sweep trigger true && gone "20 chaotic seeds passed"
grep -q 'bytes were taken' ../trigger.log || unknown "$(tail -n 1 ../trigger.log)"
present "a write of 10 bytes to a nearly empty socket was cut: $(tail -n 1 ../trigger.log)"
