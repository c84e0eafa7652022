#!/bin/bash
# The hook from pytest's own manual ("Post-process test reports / failures") reads `item.fixturenames` of a failed test. With it in conftest.py, the first simulated test
# that fails ends pytest with INTERNALERROR and status 3: its seed and replay command are never printed, and no later test runs. All is well while tests pass.
# Cause: `SimulatedTest` in python/src/tidelock/plugin.py replaces a pytest.Function with a bare Item, which has no `fixturenames`, `funcargs`, `cls`, `module` or `callspec`.
# Fix: give it the original's attributes, and no fixtures.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
# It needs the Python package: TIDELOCK_SOURCE is a checkout, by default the one that holds this script.
cp -r "${TIDELOCK_SOURCE:-$(git -C "$HERE" rev-parse --show-toplevel)}/python" "$W/package" || unsure "set TIDELOCK_SOURCE"
{ /usr/bin/python3 -m venv "$W/venv" && timeout 100 "$W/venv/bin/pip" install "$W/package"; } > "$W/out" 2>&1 || unsure "no pytest: $(said)"
simulated() { PYTHONDONTWRITEBYTECODE= timeout 100 "$W/venv/bin/pytest" -q --tidelock="$T" "$@" > "$W/out" 2>&1; }
cat > test_db.py <<'END'
import pytest
@pytest.mark.tidelock({"general": {"stop_time": "1 min"}, "hosts": {"db": {"processes": [{"path": "true"}]}}}, seeds=1)
def test_simulated(): assert 1 == 2
def test_plain(): assert 3 == 4
END
cat > conftest.py <<'END'
import pytest
@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if report.when == "call" and report.failed and "tmp_path" in item.fixturenames:
        print(item.funcargs["tmp_path"])
    return report
END
printf '[pytest]\n' > pytest.ini
simulated -k plain; [ $? = 1 ] || unsure "a plain test with the hook: $(said)"
simulated --noconftest; grep -q 'To replay seed 1' "$W/out" || unsure "without the hook: $(said)"
simulated
grep -q 'To replay seed 1' "$W/out" && gone "$(said)"
grep -q INTERNALERROR "$W/out" && bug "$(said 3)"
unsure "$(said 3)"
