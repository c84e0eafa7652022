#!/bin/bash
# A sweep that is ended by Ctrl-C or SIGTERM doesn't note the results of its last 10 s, even a failure that it has just printed. If the
# store is then put back, `results` and `verify` name nothing and exit with 0.
# Cause: crates/sweep/src/submitter/mod.rs renews the receipt every RECEIPT_PERIOD and in `settle`, and an interruption just drops the submitter.
# Fix: renew it when the submitter is dropped, and before a failure is printed.
. "$(dirname "$0")/../../lib/common.sh"
cat > s.yaml <<'END'
general: { stop_time: 5s }
hosts: { a: { processes: [{ path: test, args: '{seed} != 20' }] } }
END
start() { t sweep s.yaml --seeds 1..3 --store "$1" || unsure "the first sweep: $(said)"; cp -a "$1" backup; }
put_back() { rm -rf "$1"; mv backup "$1"; t verify "$1" && t results "$1"; }
start control.store
t sweep s.yaml --seeds 1..30 --store control.store
put_back control.store && unsure "the control's rollback isn't noticed either"
start night.store
timeout 60 "$T" sweep s.yaml --seeds 1..100000 --store night.store --jobs 1 >"$W/sweep" 2>&1 </dev/null & sweep=$!
until grep -q '^seed 20 failed' "$W/sweep"; do kill -0 $sweep || unsure "no failure: $(tail -1 "$W/sweep")"; sleep 0.05; done
kill -TERM $sweep; wait $sweep
put_back night.store || gone "it is noticed: $(said)"
bug "the sweep printed '$(grep '^seed 20' "$W/sweep")'; after the rollback, verify and results exit with 0: $(said)"
