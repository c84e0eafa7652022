#!/bin/bash
# What goes wrong: four threads at a time die of one exception, and the run fails with several signatures.
# The cause: the threads share a buffer, and a signature names the frame before the exception's line, whoever's that is.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

cat > app.py <<'END'
import json, sys, threading, time
for _ in range(30):
    for _ in range(int(sys.argv[1])):
        threading.Thread(target=lambda: json.loads("x")).start()
    time.sleep(1)
END
count_signatures() {
    cat > "by$1.yaml" <<END
general: { stop_time: 60s }
hosts: { db: { processes: [{ path: python3, args: /scenario/app.py $1 }] } }
END
    simulate "by$1"
    [ $status = 1 ] || unknown "exit status $status"
    count=$(python3 -c 'import json, sys; print(len({it["signature"] for it in json.load(sys.stdin)["failures"]}))' < "by$1.run/manifest.json") ||
        unknown "no manifest"
}
count_signatures 1
[ "$count" = 1 ] || unknown "one thread at a time gives $count signatures"
count_signatures 4
[ "$count" = 1 ] && fixed "it has one signature"
broken "it has $count signatures"
