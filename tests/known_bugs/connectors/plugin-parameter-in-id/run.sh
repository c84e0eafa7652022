#!/bin/bash
# The plainest parameter from a variable, `parametrize("nodes", [int(os.environ.get("NODES", 3))])`, fails a correct test when the variable is set:
# the value is in the test's id, the pytest inside collects `test[3]`, and says that `test[5]` is "not found". No message names the cause.
# Cause: `SimulatedTest._sweep` in python/src/tidelock/plugin.py names the test by its outside id, and `adopt` replaces values only after it has been found.
# Fix: choose the test by its function, and give that the outside id and values; or at least say that the id must not depend on variables.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/plugin.sh"
cat > test_sizes.py <<'END'
import os, pytest
NODES = int(os.environ.get("NODES", 3))
pytestmark = pytest.mark.tidelock({"general": {"stop_time": "1 min"}, "hosts": {"db": {"processes": [{"path": "true"}]}}}, seeds=1)
@pytest.mark.parametrize("nodes", [NODES], ids=["cluster"])
def test_named(nodes): assert nodes == 5
@pytest.mark.parametrize("nodes", [NODES])
def test_plain(nodes): assert nodes == 5
END
NODES=5 simulated -k test_named || unsure "the control, with a fixed id: $(said)"
NODES=5 simulated -k test_plain && gone "it passes"
grep -q 'not found' "$W/out" && bug "$(grep -m1 'not found' "$W/out")"
grep -qi 'variable\|ids=' "$W/out" && gone "refused with its cause"
unsure "$(said)"
