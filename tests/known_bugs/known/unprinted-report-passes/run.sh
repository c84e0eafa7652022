#!/bin/bash
# What goes wrong: a server catches an AssertionError, logs its traceback and goes on. Written to a text file, that fails the run.
#   It passes if the log is mapped, compressed or sent over TCP, or if the file has more binary bytes than a short header.
# The promise: verdicts.md, whose section on reports admits each of these.
# The cause: kernel/src/filesystem/texts.rs hears only calls that write to a file for which `is_binary` is false.
# A fix: none is whole, since a report can be encrypted. Searching binary files and mappings blames databases for their rows.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"
cat > server.py <<'END'
import gzip, mmap, socket, sys, traceback
try:
    assert False, "two leaders"
except AssertionError:
    text = traceback.format_exc()
way, log = sys.argv[1], open("log", "w+b", buffering=0)
if way == "plain": log.write(text.encode())
if way == "compressed": log.write(gzip.compress(text.encode()))
if way == "binary": log.write(bytes(range(8)) + bytes(504)), log.write(b"\n" + text.encode())
if way == "mapped": log.truncate(4096), mmap.mmap(log.fileno(), 4096).write(text.encode())
if way == "sent":
    collector = socket.create_server(("127.0.0.1", 5000))
    socket.create_connection(("127.0.0.1", 5000)).sendall(text.encode())
END
for way in plain mapped compressed sent binary; do
    simulate $way <<END
general: { stop_time: 5s }
hosts: { host: { processes: [{ path: /usr/bin/python3, args: /scenario/server.py $way }] } }
END
    must_not_pass $way
    [ $way != plain ] || grep -q 'two leaders' "$work/plain.said" || unsure "the control's report was not heard"
done
[ -z "$passed" ] && gone "each report is heard"
present "the report passed when it was:$passed"
