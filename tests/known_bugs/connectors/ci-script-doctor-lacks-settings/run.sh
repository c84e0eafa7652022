#!/bin/bash
# hunt.sh, and so the action, exits with 2 where its hunt would pass, if `--set` names the program, as CI does with a build folder of its own.
# Cause: docs/deploy/hunt.sh runs `tidelock doctor "$scenario"` without the hunt's `--set`, so that looks for the parameter's default.
# Fix: pass each `--set` on to `doctor`, as `--known` is passed to `report`.
. "$(dirname "$0")/../../lib/common.sh"
script=${TIDELOCK_SOURCE:?}/docs/deploy/hunt.sh
mkdir release; printf '#!/bin/sh\necho up\n' > release/node; chmod +x release/node
cat > s.yaml <<'END'
parameters: { node: debug/node }
general: { stop_time: 5s }
hosts: { a: { processes: [{ path: '{node}' }] } }
END
options=(--set node=release/node --runs 3)
t hunt s.yaml --store "$W/store" "${options[@]}" || unsure "the hunt gives $rc: $(said)"
TIDELOCK=$T timeout 120 "$script" s.yaml "$W/first" "${options[@]}" > "$W/log" 2>&1; status=$?
cp -r release debug
TIDELOCK=$T timeout 120 "$script" s.yaml "$W/control" "${options[@]}" > "$W/out" 2>&1 || unsure "the control: $(said)"
[ $status = 0 ] || bug "the hunt exits with 0, and the script with $status: $(grep -m1 ^error "$W/log")"
gone "both exit with 0"
