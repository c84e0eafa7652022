#!/bin/bash
# `measures RUN --with SCENARIO` takes the scenario's default for each parameter, and not what the run was given, and has no `--set`.
# So the run's own, unchanged file gives other figures with no word (here 0% reached for 100%), or is refused if a `count` was set.
# Cause: `take_again` in crates/cli/src/commands/measures.rs calls `Scenario::load`, and never looks at the run's parameters.
# Fix: give the file's parameters the values that the run has.
. "$(dirname "$0")/../../lib/common.sh"
cat > s.yaml <<'END'
parameters: { limit: 1s }
general: { stop_time: 20s }
hosts: { a: { processes: [{ path: sh, args: [-c, 'echo go; sleep 2; echo done'] }] } }
measures: { job: { from: go, to: done, same_host: true, within: {limit} } }
END
both() {
    t run s.yaml --out "$W/$1.run" "${@:2}" || unsure "the run gives $rc: $(said)"
    t measures "$W/$1.run" --csv; own=$(grep '^job,' "$W/out")
    t measures "$W/$1.run" --csv --with s.yaml; again=$(grep '^job,' "$W/out")
}
both control; [ -n "$own" ] && [ "$own" = "$again" ] || unsure "the control: $own, $again"
both set --set limit=5s
[ "$own" = "$again" ] && gone "equal"
[ $rc = 2 ] && gone "refused: $(said 2)"
bug "the run has $own, and its own file gives $again"
