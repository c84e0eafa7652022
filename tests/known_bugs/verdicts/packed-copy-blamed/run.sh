#!/bin/bash
# A server unpacks its old log, which has a stack from before the run, and later exits for want of a peer. The run could not be decided.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: python3, args: -BS /scenario/app.py, restart: always, expected_final_state: running }
END
cat > scenario/app.py <<'END'
import gzip, sys, time
with open('log.1', 'w') as copy: copy.write(gzip.open('/scenario/log.gz', 'rt').read())
time.sleep(20)
sys.exit('the peer is away')
END
printf 'Traceback (most recent call last):\n  File "/scenario/app.py", line 3, in <module>\nAssertionError\n' | gzip > scenario/log.gz
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
