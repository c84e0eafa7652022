#!/bin/bash
# `compare --fleet` orders its runs with a lease of zero seconds. With no fault at all, the keepers take each of its workers for silent
# ten times a second, and hand its run to one idle worker after another: one run of 45 s was begun on all of 115 workers. Busy
# workers call the keepers in a tight loop. With --end-with-submitter, which the manual advises for CI, the order is also withdrawn and
# placed again for ever, each job is called off before it ends, and the command never finishes if a run takes more than a moment.
# Cause: crates/cli/src/commands/compare.rs, `Compare::sweep`, builds its `Policy` with `..Policy::default()`, whose `lease` is zero.
# `sweep` and `hunt` set 10 s. One machine needs no lease, so only a fleet shows it.
# Fix: give `Policy::default` a lease of 10 s, and have `Order::of_fact` raise a shorter lease than 1 s, for orders that are stored already.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"

cat > net.yaml <<'END'
parameters: { rounds: 1 }
general: { stop_time: 60s }
hosts:
  a:
    processes: [{ path: ./guest, args: "0 {rounds}" }]
measures:
  word: { value: 'word (\d+)' }
checks: [{ run: ./check.sh, name: takes two seconds }]
END
printf '#!/bin/sh\nsleep 2\n' > check.sh
chmod +x check.sh
start_fleet 1 2
for it in {1..12}; do worker w$it --jobs 1 --allow-checkers; done
logged() { cat "$W"/w*.log | grep -c "\"message\":\"$1"; }

t sweep net.yaml --seeds 1..6 --fleet "$PLAN" --store control --end-with-submitter || unsure "the sweep failed: $(said)"
[ "$(logged 'taking over')" = 0 ] || unsure "a worker was taken for silent in a plain sweep"
before=$(logged started)

t compare net.yaml --set rounds=1,2 --seeds 1..6 --fleet "$PLAN" --store plain || unsure "compare failed: $(said)"
takeovers=$(logged 'taking over')
echo "compare began $(($(logged started) - before)) jobs for 12 runs, and took $takeovers over from workers that were well"

LIMIT=80 t compare net.yaml --set rounds=1,2 --seeds 1..6 --fleet "$PLAN" --store ci --end-with-submitter
[ $rc = 0 ] || bug "compare --end-with-submitter has $(count ci/1-rounds-1) of its first 6 runs after 80 s (status $rc)"
[ "$takeovers" = 0 ] || bug "runs were taken from workers that were well"
gone "compare finished, and no run was taken over"
