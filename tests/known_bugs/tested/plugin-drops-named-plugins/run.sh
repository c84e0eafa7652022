#!/bin/bash
# A project loads a plugin with `addopts = -p invariants` (or PYTEST_PLUGINS), whose autouse fixture checks something after every test. For a simulated test
# that fixture runs neither outside nor inside, and nothing says so: the test passes, though it fails with the same fixture in conftest.py.
# `-o filterwarnings=error` and `-o usefixtures=...` are lost in the same way.
# Cause: `SimulatedTest._process` in python/src/tidelock/plugin.py clears `addopts`, and passes on only -W. Nobody compares the fixtures inside with `original.fixturenames`.
# Fix: pass on -p, PYTEST_PLUGINS and -o, or fail a test that has fewer fixtures inside than outside.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
# It needs the Python package: TIDELOCK_SOURCE is a checkout, by default the one that holds this script.
cp -r "${TIDELOCK_SOURCE:-$(git -C "$HERE" rev-parse --show-toplevel)}/python" "$W/package" || unsure "set TIDELOCK_SOURCE"
{ /usr/bin/python3 -m venv "$W/venv" && timeout 100 "$W/venv/bin/pip" install "$W/package"; } > "$W/out" 2>&1 || unsure "no pytest: $(said)"
simulated() { PYTHONDONTWRITEBYTECODE= timeout 100 "$W/venv/bin/pytest" -q --tidelock="$T" "$@" > "$W/out" 2>&1; }
cat > invariants.py <<'END'
import pytest
@pytest.fixture(autouse=True)
def books_balance():
    yield
    assert 1 == 2, "money was lost"
END
cat > test_bank.py <<'END'
import pytest
@pytest.mark.tidelock({"general": {"stop_time": "1 min"}, "hosts": {"db": {"processes": [{"path": "true"}]}}}, seeds=1)
def test_transfer(): pass
END
printf '[pytest]\npythonpath = .\n' > pytest.ini
echo 'pytest_plugins = ["invariants"]' > conftest.py
simulated && unsure "by conftest.py it passes too"
grep -q 'money was lost' "$W/out" || unsure "the control: $(said)"
rm conftest.py
echo 'addopts = -p invariants' >> pytest.ini
simulated && bug "the fixture never ran: $(said)"
gone "it fails: $(said 2)"
