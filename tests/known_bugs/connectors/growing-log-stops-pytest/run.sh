#!/usr/bin/env bash
# What goes wrong: while any file in the project's root grows (a server's log, or the output of another pytest), a marked test that never
#   opens it fails with "needs a file that the sweep doesn't have yet, and others have changed since it began". 0.1.0 passed it.
# Promise: the marker runs the test inside the simulation for each seed.
# Cause: pytest's collection stats each entry of the root, which pins it, and a sweep now adds no file once another has changed.
# Fix: begin a sweep that has no result yet anew, or let a file that no guest has read change. The plugin comes from $TIDELOCK_SOURCE.
set -u
T=$(realpath "${1:?usage: run.sh PATH/TO/tidelock}"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
REAL_HOME=${HOME:-}; mkdir home; export HOME=$W/home XDG_CACHE_HOME=$W/home/cache XDG_STATE_HOME=$W/home/state
present() { echo "PRESENT: $*"; exit 1; }; gone() { echo "GONE: $*"; exit 0; }; unclear() { echo "UNCLEAR: $*"; exit 2; }
SOURCE=${TIDELOCK_SOURCE:-$(dirname "$T")}/python/src/tidelock; [ -d "$SOURCE" ] || unclear "set TIDELOCK_SOURCE"
PYTHON=${PYTHON:-/usr/bin/python3}
if ! "$PYTHON" -c 'import pytest, yaml' 2> /dev/null; then
    "$PYTHON" -m venv venv && HOME=$REAL_HOME venv/bin/pip -q install --no-cache-dir pytest PyYAML > pip.log 2>&1 || unclear "can't install pytest"
    PYTHON=$W/venv/bin/python
fi
mkdir -p plugin/tidelock-0.dist-info project && cp -r "$SOURCE" plugin/
printf 'Metadata-Version: 2.1\nName: tidelock\nVersion: 0\n' > plugin/tidelock-0.dist-info/METADATA
printf '[pytest11]\ntidelock = tidelock.plugin\n' > plugin/tidelock-0.dist-info/entry_points.txt
cd project && touch pytest.ini
passes() { PYTHONPATH=$W/plugin "$PYTHON" -m pytest -q --tidelock "$T" --tidelock-jobs 1 "test_it.py::$1" > "../$1.log" 2>&1; }
cat > test_it.py <<'END'
import logging, socket, threading, pytest
DB = {"processes": [{"path": "sleep", "args": "9999", "expected_final_state": "running"}]}
simulated = pytest.mark.tidelock({"general": {"stop_time": "1 min"}, "hosts": {"db": DB}}, seeds=1)
END
printf '@simulated\ndef test_one(): pass\n' >> test_it.py; echo start > server.log
passes test_one || unclear "the control fails"
(for _ in $(seq 1000); do [ -e "$W/stop" ] && break; echo line >> server.log; sleep 0.05; done) &
failed=0; for _ in 1 2 3; do passes test_one || { failed=1; break; }; done
touch "$W/stop"; wait
[ $failed = 0 ] && gone "it passes"
grep -q 'server.log was' ../test_one.log && present "$(grep -m1 '^error' ../test_one.log)"
unclear "it failed for another reason"
