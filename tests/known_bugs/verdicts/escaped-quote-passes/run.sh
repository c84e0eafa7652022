#!/bin/bash
# A program's own worker fails an assertion, and the parent dies of an exception that holds that traceback in a dictionary. The run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/app.py <<'END'
import multiprocessing, time, traceback
def worker(parent):
    while parent.recv():
        try: assert False, "broken"
        except Exception: parent.send(traceback.format_exc())
time.sleep(20)
ours, theirs = multiprocessing.Pipe()
multiprocessing.Process(target=worker, args=(theirs,), daemon=True).start()
ours.send(1)
raise RuntimeError({"traceback": ours.recv()})
END
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts: { db: { processes: [{ path: python3, args: -BS /scenario/app.py, restart: always, expected_final_state: running }] } }
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
