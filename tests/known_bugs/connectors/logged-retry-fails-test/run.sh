#!/usr/bin/env bash
# What goes wrong: a test that retries an assertion until it holds, and logs the caught one with its traceback, passes in pytest and passed under 0.1.0.
#   Now the run fails with "reported: AssertionError". The driver takes no `harmless_reports` from the defaults, so the scenario can't excuse it there.
# Promise: the marker runs the test for each seed; a correct program is not failed.
# Cause: _inside.py adds a handler on stderr to the root logger, and Settings::for_driver drops harmless_reports and may_crash.
# Fix: let the marker or the scenario give the driver allowances, or show logged records to the line checks only. The plugin comes from $TIDELOCK_SOURCE.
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
cat >> test_it.py <<'END'
def eventually(exc_info):
    for replicas in range(3):
        try:
            assert replicas == 2, "not yet"
            return
        except AssertionError:
            logging.getLogger("test").warning("retrying", exc_info=exc_info)
    pytest.fail("never")
@simulated
def test_control(): eventually(False)
@simulated
def test_logged(): eventually(True)
@pytest.mark.tidelock({"general": {"stop_time": "1 min"}, "hosts": {"db": DB}, "host_option_defaults": {"harmless_reports": ["AssertionError"]}}, seeds=1)
def test_excused(): eventually(True)
END
passes test_control || unclear "the control fails"
{ passes test_logged || passes test_excused; } && gone "it passes, or can be excused"
grep -q 'reported: AssertionError' ../test_excused.log && present "a caught and logged assertion fails the run, despite harmless_reports"
unclear "it failed for another reason"
