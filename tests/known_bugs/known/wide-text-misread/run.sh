#!/bin/bash
# What goes wrong: `must_not_print` forbids a word in Cyrillic, which a program prints in UTF-16. The run fails if the text has a
#   byte order mark. It passes if a relay has put a narrow prefix before the line.
# The promise: checks.md#patterns. Only the journal admits it.
# The cause: protocol/src/text.rs guesses each line's encoding from its beginning.
# A fix: don't guess for checks: match each pattern against the narrow reading and both wide ones of any line that has control bytes.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
cat > say.py <<'END'
import sys
start = {"marked": b"\xff\xfe", "unmarked": b"", "prefixed": b"Jan 01 12:00:00 \xff\xfe"}[sys.argv[1]]
sys.stdout.buffer.write(start + "ошибка\n".encode("utf-16-le"))
END
for way in marked unmarked prefixed; do
    simulate $way <<END
general: { stop_time: 5s }
hosts: { host: { processes: [{ path: /usr/bin/python3, args: /scenario/say.py $way }] } }
checks: [{ must_not_print: ошибка }]
END
    must_not_pass $way
    [ "$passed" != " marked" ] || unsure "the control passed"
done
[ -z "$passed" ] && gone "the word was heard each time"
present "a forbidden word in UTF-16 passed when it was:$passed"
