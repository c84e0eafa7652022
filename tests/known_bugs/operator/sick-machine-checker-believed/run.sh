#!/bin/bash
# What goes wrong: a checker lacks a module before any seed has passed. The seed stays failed once the module is there.
# Cause: crates/sweep/src/blame/second_try.rs, excuse: there is no control yet, and Python exits with 1.
# Fix: none; see journal/bugs/sick-machine-checker-believed.md.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

mkdir project modules
touch modules/judge.py
cat > project/s.yaml <<END
general: { stop_time: 1s }
hosts: { a: { processes: [{ path: /bin/true }] } }
checks: [{ run: [python3, -c, import judge] }]
END
sweep() { t sweep project/s.yaml --seeds 1 --jobs 1 --store $1; }
PYTHONPATH=$W/modules sweep sound || unsure "the control: $(said)"
sweep sick
PYTHONPATH=$W/modules sweep sick && gone "the seed passes on the mended machine"
[ $rc = 1 ] || unsure "$(said)"
bug "a sound seed stays failed"
