#!/bin/bash
# A framework that lies beside the program catches its failed assertion, prints the stack and goes on, and the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: python3, args: -BS /scenario/app.py, expected_final_state: running }
END
cat > scenario/app.py <<'END'
import framework, time
def handle(): assert False, 'two leaders'
framework.serve(handle)
time.sleep(99)
END
cat > scenario/framework.py <<'END'
import traceback
def serve(handler):
    try: handler()
    except Exception: traceback.print_exc()
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
