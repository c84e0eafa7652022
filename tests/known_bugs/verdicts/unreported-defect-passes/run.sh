#!/bin/bash
# A server catches its own failed assertion, exits without a word of it, and is restarted. The run passes.
# So does that of a server which keeps a task that has failed, and never looks at it.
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
import sys, time
try:
    time.sleep(20)
    assert False
except Exception:
    sys.exit('fatal error')
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
caught=$?
sed -i 's/restart: always, //' scenario/it.yaml
cat > scenario/app.py <<'END'
import asyncio
async def work():
    [][0]
async def main():
    task = asyncio.create_task(work())
    await asyncio.sleep(99)
asyncio.run(main())
END
"$tidelock" run scenario/it.yaml --workers 1 --out kept
case $caught,$? in 1,1) exit 0 ;; [01],[01]) exit 1 ;; *) exit 2 ;; esac
