#!/bin/bash
# Two checks that differ only in `hosts` (or in `from`, `by` or `at_least`) get the same default name, and so one signature. The manual's advice for
# --known is to "give each thing that can go wrong its own check". A user who does so lists the cache's stale read, and the database's then passes too,
# with exit 0 and as a skipped test. JUnit has one case for the two checks.
# Cause: `name_of` in crates/scenario/src/checks/mod.rs uses only the pattern, the model, the deadline or the command, and nothing refuses or parts namesakes.
# Fix: put `hosts` and the other keys into the default name where two would be equal, and refuse two checks with one `name`.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
cat > client.sh <<'END'
say() { echo "history: {\"type\": \"$1\", \"f\": \"$2\", \"value\": $3}"; sleep 0.1; }
say invoke write 1; say ok write 1; say invoke write 2; say ok write 2; say invoke read null; say ok read "$(cat /scenario/$1)"
END
# Gives the status of the second night, on which the database has begun to give stale reads too.
nights() {
    cat > $1.yaml <<END
general: { stop_time: 10s }
hosts:
  cache-client: { processes: [{ path: sh, args: /scenario/client.sh cache }] }
  db-client: { processes: [{ path: sh, args: /scenario/client.sh db }] }
checks:
  - { history: linearizable, hosts: cache-client $2 }
  - { history: linearizable, hosts: db-client $3 }
END
    echo 1 > cache; echo 2 > db
    t sweep $1.yaml --seeds 1..2 --store "$W/$1-mon.store"
    [ $rc = 2 ] && [ $1 = unnamed ] && gone "namesakes are refused: $(said)"
    [ $rc = 1 ] || unsure "the first night gives $rc: $(said)"
    t known add "$W/$1-known.yaml" "$W/$1-mon.store" || unsure "known add: $(said)"
    t sweep $1.yaml --seeds 1..2 --store "$W/$1-tue.store" --known "$W/$1-known.yaml" || unsure "the known bug alone gives $rc: $(said)"
    echo 1 > db
    t sweep $1.yaml --seeds 1..2 --store "$W/$1-wed.store" --known "$W/$1-known.yaml" --junit "$W/$1.xml"
}
nights named ', name: cache' ', name: db'
[ $rc = 1 ] || unsure "with names, the new failure gives $rc: $(said)"
nights unnamed
[ $rc = 0 ] && bug "the database's stale read passes as the cache's, and JUnit has $(grep -c 'name="check' "$W/unnamed.xml") case for 2 checks: $(said 2)"
[ $rc = 1 ] || unsure "it gives $rc: $(said)"
gone "the second check's failure is new"
