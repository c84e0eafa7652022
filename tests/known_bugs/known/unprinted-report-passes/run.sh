#!/bin/bash
# What goes wrong: a server catches an AssertionError, logs its traceback and goes on. Written to a text file, that fails the run.
#   It passes if the log is compressed, or sent over TCP.
# The promise: reports.md, whose limits admit both.
# A fix: none is whole, since a report can be encrypted.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
cat > server.py <<'END'
import gzip, socket, sys, traceback
try:
    assert False, "two leaders"
except AssertionError:
    text = traceback.format_exc()
way, log = sys.argv[1], open("log", "w+b", buffering=0)
if way == "plain": log.write(text.encode())
if way == "compressed": log.write(gzip.compress(text.encode()))
if way == "sent":
    collector = socket.create_server(("127.0.0.1", 5000))
    socket.create_connection(("127.0.0.1", 5000)).sendall(text.encode())
END
for way in plain compressed sent; do
    simulate $way <<END
general: { stop_time: 5s }
hosts: { host: { processes: [{ path: /usr/bin/python3, args: /scenario/server.py $way }] } }
END
    must_not_pass $way
    [ $way != plain ] || grep -q 'two leaders' "$work/plain.said" || unsure "the control's report was not heard"
done
[ -z "$passed" ] && gone "each report is heard"
present "the report passed when it was:$passed"
