#!/bin/bash
# A parameter that is built from a variable has its default value inside the simulation, with no word, if it is an object with a repr such as
# `<Config fast>`, one with `__slots__`, or a `functools.partial` of a function. So with MODE=fast the test runs in the mode "safe", and passes where it should fail.
# Cause: `_outline` in python/src/tidelock/_parameters.py describes such a value by its type's name alone, so `adopt` finds the digests equal,
# and keeps the inner object although it has the pickled outer one.
# Fix: outline an object by `__reduce_ex__`, or carry the pickled value whenever the outline has a part that it couldn't see into.
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/plugin.sh"
cat > test_modes.py <<'END'
import functools, os, pytest
MODE = os.environ.get("MODE", "safe")
def same(mode): return mode
class Plain:
    def __init__(self, mode): self.mode = mode
    def __call__(self): return self.mode
class Shown(Plain):
    def __repr__(self): return f"<Config {self.mode}>"
class Slotted:
    __slots__ = ("mode",)
    __init__, __call__ = Plain.__init__, Plain.__call__
@pytest.mark.tidelock({"general": {"stop_time": "1 min"}, "hosts": {"db": {"processes": [{"path": "true"}]}}}, seeds=1)
@pytest.mark.parametrize("mode", [Plain(MODE), Shown(MODE), Slotted(MODE), functools.partial(same, MODE)], ids=["plain", "shown", "slotted", "partial"])
def test_no_write_is_lost(mode):
    assert mode() != "fast", "the fast mode loses writes"
END
simulated -k plain || unsure "with no variable: $(said)"
MODE=fast simulated -rA
grep -q '^FAILED.*\[plain\]' "$W/out" || unsure "the control, a plain object, doesn't fail: $(said)"
passed=$(sed -n 's/^PASSED.*\[\(.*\)\]/\1/p' "$W/out" | tr '\n' ' ')
[ -z "$passed" ] || bug "with MODE=fast these run as \"safe\", and pass: $passed"
gone "all four fail"
