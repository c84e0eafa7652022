#!/bin/bash
# A client's write of 1 times out during a pause (`info`), and its next read shows 1. Redis saves, acknowledges a write of 2, loses that in a power cut,
# and the final read gives 1. `no_lost_writes` passes, though the history proves that 1 had taken effect before 2 was invoked. Without the pause it fails.
# Cause: `may_be_last` in crates/consistency/src/lost_writes.rs lets every write that isn't `ok` be the last for good. Reads and cas that saw its value don't
# bound it, and nor does a cas's own old value.
# Fix: a write whose value only it has written took effect by the end of the first read or successful cas that saw it. Use that time as its completion.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
command -v redis-server > /dev/null || unsure "no Redis"
cat > client.py <<'END'
import json, socket, time
def ask(command):
    with socket.create_connection(("db", 6379), timeout=1) as server:
        server.sendall(command.encode() + b"\r\n")
        return server.recv(100).split()[-1].decode()
def say(kind, f, value): print("history:", json.dumps({"type": kind, "f": f, "value": value}), flush=True)
def write(value):
    say("invoke", "write", value)
    try: assert ask(f"set x {value}") == "+OK"
    except TimeoutError: say("info", "write", value)
    else: say("ok", "write", value)
def read(): say("invoke", "read", None); say("ok", "read", int(ask("get x")))
def at(second): time.sleep(second - (time.monotonic() - start))
start = time.monotonic()
at(3); write(1)
at(7); read(); ask("save")
at(8); write(2)
at(20); read()
END
try() {
    cat > $1.yaml <<END
general: { stop_time: 30s }
hosts:
  db: { processes: [{ path: redis-server, args: --protected-mode no, expected_final_state: running }] }
  client: { processes: [{ path: python3, args: /scenario/client.py }] }
faults: [$2 { do: crash, hosts: db, at: 10s, for: 1s }]
checks: [{ history: no_lost_writes, hosts: client }]
END
    t run $1.yaml --out "$W/$1.run"
}
try control
[ $rc = 1 ] && grep -q 'the final read gave 1' "$W/out" || unsure "without the pause it gives $rc: $(said 4)"
try paused '{ do: pause, hosts: db, at: 2s, for: 3s },'
ends=$(cat "$W"/paused.run/hosts/client/*.stdout | cut -d' ' -f2- | jq -j 'select(.type != "invoke") | "\(.type) \(.f) \(.value); "')
[ "$ends" = 'info write 1; ok read 1; ok write 2; ok read 1; ' ] || unsure "another history: $ends"
[ $rc = 0 ] && bug "this passes: $ends"
[ $rc = 1 ] || unsure "it gives $rc: $(said)"
gone "the lost write fails the run"
