#!/bin/bash
# A server keeps a task that has failed, and never looks at it. Nothing leaves the process, and the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts: { db: { processes: [{ path: python3, args: -BS /scenario/app.py, expected_final_state: running }] } }
END
cat > scenario/app.py <<'END'
import asyncio
async def work():
    [][0]
async def main():
    task = asyncio.create_task(work())
    await asyncio.sleep(99)
asyncio.run(main())
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
