#!/bin/bash
# A KeyError is only an earlier link of a chain. In the copy that `cat` makes, another thread's line follows it.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/app.py <<'END'
import sys, threading, traceback
try:
    try:
        {}["colour"]
    except KeyError:
        raise OSError("no such peer")
except OSError:
    for line in traceback.format_exc().splitlines(keepends=True):
        sys.stderr.write(line)
        if line.startswith("KeyError"):
            other = threading.Thread(target=sys.stderr.write, args=["INFO: tick\n"])
            other.start()
            other.join()
END
echo '{general: {stop_time: 20s}, hosts: {host: {processes: [{path: bash, args: [-c, "/usr/bin/python3 -u /scenario/app.py 2>&1 | cat"]}]}}}' > scenario/it.yaml
for seed in 1; do
    "$tidelock" run scenario/it.yaml --workers 1 --seed "$seed" --out "run$seed"
    case $? in 0) ;; 1) exit 1 ;; *) exit 2 ;; esac
done
