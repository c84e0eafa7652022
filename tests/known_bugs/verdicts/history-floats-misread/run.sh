#!/bin/bash
# What goes wrong: a history's fractions are parsed inexactly. A client that writes a double in its shortest form, and
#   reads it back with 17 digits (as `printf("%.17g")` or Redis give it), fails `linearizable` on a correct store.
# The promise: checks.md#a-history-of-operations; checks.md, a `value` is "any JSON", and only "numbers beyond 64 bits" need be strings.
# The cause: crates/consistency/src/history.rs, `Line::parse`, uses serde_json without its `float_roundtrip` feature,
#   whose result can be one unit off in the last place.
# A fix: turn that feature on, or parse numbers from their text with `str::parse`.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

cat > client.py <<'END'
import random, sys
numbers = random.Random(1)
for key in range(100):
    value = numbers.random() * 1000
    shown = sys.argv[1] % value
    assert float(shown) == value
    for kind, f, text in ("invoke", "write", repr(value)), ("ok", "write", "null"), ("invoke", "read", "null"), ("ok", "read", shown):
        print('history: {"type": "%s", "f": "%s", "key": %d, "value": %s}' % (kind, f, key, text), flush=True)
END
for pair in control:%r digits:%.17g; do
    cat > "${pair%:*}.yaml" <<END
general: { stop_time: 10s }
hosts:
  client: { processes: [{ path: python3, args: [/scenario/client.py, '${pair#*:}'] }] }
checks: [{ history: linearizable }]
END
done

simulate control
[ $status = 0 ] || unknown "the history fails with one spelling too"
simulate digits
[ $status = 0 ] && fixed "two spellings of one double are one value"
[ $status = 1 ] && broken "$(grep -m 1 '^failed' ../digits.log)"
unknown "exit status $status"
