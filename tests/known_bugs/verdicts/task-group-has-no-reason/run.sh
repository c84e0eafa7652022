#!/bin/bash
# Two different exceptions that end a Python program through a `TaskGroup` have one signature.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/app.py <<'END'
import asyncio, sys
async def apply():
    raise ValueError(sys.argv[1])
async def main():
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(apply())
asyncio.run(main())
END
for bug in term vote; do
    echo "{general: {stop_time: 5s}, hosts: {host: {processes: [{path: /usr/bin/python3, args: [/scenario/app.py, $bug]}]}}}" > scenario/it.yaml
    "$tidelock" run scenario/it.yaml --workers 1 --out $bug
    [ $? = 1 ] && grep -q "ValueError: $bug" $bug/hosts/host/*.stderr || exit 2
    grep '"signature"' $bug/manifest.json > $bug.signature || exit 2
done
! cmp -s term.signature vote.signature
