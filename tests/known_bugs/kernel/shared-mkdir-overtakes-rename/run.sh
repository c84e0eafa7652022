#!/bin/bash
# What goes wrong: `mv t final; mkdir done` in a shared volume comes back from a power cut with `done` and no `final`.
# Promise: files.md (a power cut keeps a prefix of the changes to metadata).
. "$(dirname "$0")/../lib/common.sh"

for seed in $(seq 40); do
    simulate "seed$seed" --seed "$seed" <<'G'
general: { stop_time: 9s }
hosts:
  a:
    files: { /v: { type: volume, shared: v } }
    processes:
      - path: sh
        args: [-c, 'cd /v; if [ -e began ]; then echo back; [ -d done -a ! -e final ] && echo torn; else touch began t; sync; mv t final; mkdir done; fi; sleep 99']
        restart: always
        expected_final_state: running
  b:
    files: { /v: { type: volume, shared: v } }
    processes: [{ path: 'true' }]
faults: [{ do: crash, hosts: a, at: 3s, for: 1s }]
G
    grep -qw back <<< "$said" || unsure "the host didn't come back"
    grep -qw torn <<< "$said" && bug "the folder outlasts the earlier rename with seed $seed"
done
gone "the order holds"
