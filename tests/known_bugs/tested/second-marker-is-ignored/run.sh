#!/bin/bash
# A subclass runs its base's tests in another scenario, by a marker of its own; or one `pytest.param` has its own marker. The plugin silently takes the base's or the
# function's, so the other scenario is never run, and the test passes though that scenario fails. `chaos=True` or `seeds` on such a marker are lost alike.
# Cause: `SimulatedTest._sweep` in python/src/tidelock/plugin.py takes the first of `iter_markers`. Pytest lists a base's marks before its subclass's, and a function's before its parameter's.
# Fix: take the most specific marker of the closest node, or refuse a node that has two.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
# It needs the Python package: TIDELOCK_SOURCE is a checkout, by default the one that holds this script.
cp -r "${TIDELOCK_SOURCE:-$(git -C "$HERE" rev-parse --show-toplevel)}/python" "$W/package" || unsure "set TIDELOCK_SOURCE"
{ /usr/bin/python3 -m venv "$W/venv" && timeout 100 "$W/venv/bin/pip" install "$W/package"; } > "$W/out" 2>&1 || unsure "no pytest: $(said)"
simulated() { PYTHONDONTWRITEBYTECODE= timeout 100 "$W/venv/bin/pytest" -q --tidelock="$T" "$@" > "$W/out" 2>&1; }
cat > test_db.py <<'END'
import pytest
def scenario(program):
    return pytest.mark.tidelock({"general": {"stop_time": "1 min"}, "hosts": {"db": {"processes": [{"path": program}]}}}, seeds=1)
@scenario("false")
def test_control(): pass
@scenario("true")
class Sound:
    def test_subclass(self): pass
@scenario("false")
class TestBroken(Sound): pass
@scenario("true")
@pytest.mark.parametrize("size", [pytest.param(5, marks=scenario("false"))])
def test_parameter(size): pass
END
printf '[pytest]\n' > pytest.ini
simulated -rA
grep -q '^FAILED.*test_control.*seed 1 failed' "$W/out" || unsure "the control: $(said)"
grep -q '^PASSED' "$W/out" && bug "their own scenario fails, but: $(grep '^PASSED' "$W/out" | xargs)"
gone "$(said)"
