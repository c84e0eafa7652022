#!/bin/bash
# A scenario gives each host its own prepared key in `host_option_defaults`, and runs by itself. No pytest test can use it: the driver inherits those defaults,
# and the scenario is refused since "`prepare` has made no file `driver.id`". The same goes for a variable with {file:{name}.id}.
# Cause: `add` in crates/scenario/src/driver.rs leaves `files` and `environment` among the defaults that the driver gets. It is spared only `allow`, `image`, names and `logs`.
# Fix: give the driver no default that can't be filled in for it, or move those defaults to the scenario's own hosts.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
# It needs the Python package: TIDELOCK_SOURCE is a checkout, by default the one that holds this script.
cp -r "${TIDELOCK_SOURCE:-$(git -C "$HERE" rev-parse --show-toplevel)}/python" "$W/package" || unsure "set TIDELOCK_SOURCE"
{ /usr/bin/python3 -m venv "$W/venv" && timeout 100 "$W/venv/bin/pip" install "$W/package"; } > "$W/out" 2>&1 || unsure "no pytest: $(said)"
simulated() { PYTHONDONTWRITEBYTECODE= timeout 100 "$W/venv/bin/pytest" -q --tidelock="$T" "$@" > "$W/out" 2>&1; }
scenario() {
    cat > $1.yaml <<END
general: { stop_time: 1 min }
prepare: [{ for_each: peer, run: [sh, -c, 'echo key > {name}.id'] }]
host_option_defaults: { $2 }
hosts: { peer: { count: 2, processes: [{ path: cat, args: id }], $3 } }
END
    printf 'import pytest\n@pytest.mark.tidelock("%s.yaml", seeds=1)\ndef test_it(): pass\n' $1 > test_$1.py
}
files="files: { id: { text: '{file:{name}.id}' } }"
scenario own "" "$files"; scenario defaults "$files" ""
printf '[pytest]\n' > pytest.ini
t run defaults.yaml --out "$W/alone.run" || unsure "by itself it gives $rc: $(said)"
simulated test_own.py || unsure "the control: $(said)"
simulated test_defaults.py && gone "the test passes"
grep -q 'driver.id' "$W/out" || unsure "$(said 3)"
bug "$(grep -m1 -o '`prepare` has .*' "$W/out")"
