#!/bin/bash
# A measure from one host's line to another's, such as from "killed the leader" to "became leader", takes only the first span with each id.
# Every later one is neither a sample nor missed, even after the first has ended, and the verdict ignores their count (`repeated`).
# So a run whose second failover takes 50 s, and whose third never comes, passes `max: ..2s, reached: 100%..`.
# Ids come again whenever the patterns have no group, and when a restarted program counts from 1 again.
# Cause: `pair` in crates/runner/src/measures/spans.rs keeps one origin for each id, `read_host` lets a host end an id once, and
# `judge` in measures/checks.rs never looks at `tally.repeated`.
# Fix: a `from` line that comes after the id's span has ended begins a new one. At the least, make a bound undecided when that happens.
. "$(dirname "$0")/../../lib/common.sh"
scenario() {
    cat > "$1.yaml" <<END
general: { stop_time: 300s }
hosts:
  test: { processes: [{ path: sh, args: [-c, 'for i in 1 2 3; do echo killed the leader in round \$i; sleep 60; done'] }] }
  db: { processes: [{ path: sh, args: [-c, 'sleep 1; echo became leader in round 1; $3'] }] }
measures:
  failover: { from: 'killed the leader$2', to: 'became leader$2', hosts: db, within: 5s }
checks:
  - { measure: failover, max: ..2s, reached: 100%.. }
END
    t run "$1.yaml" --out "$W/$1.run"
}
slow='sleep 109; echo became leader in round 2'
scenario good ' in round (\d)' 'sleep 60; echo became leader in round 2; sleep 60; echo became leader in round 3'
[ $rc = 0 ] || unsure "three quick failovers give $rc: $(said)"
scenario numbered ' in round (\d)' "$slow"; [ $rc = 1 ] || unsure "with numbered rounds, slow failovers give $rc: $(said)"
scenario plain '' "$slow"
[ $rc = 0 ] && bug "failovers of 1 s, 50 s and for ever pass: $(grep '^failover' "$W/out" | tr -s ' \n' ' ')"
[ $rc = 1 ] || [ $rc = 2 ] || unsure "exit $rc: $(said)"
gone "$(said)"
