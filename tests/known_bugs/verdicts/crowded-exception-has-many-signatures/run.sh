#!/bin/bash
# What goes wrong: four threads at a time die of one exception, and the runs fail with several signatures.
# The cause: a host ends a passage when it is full, even between the lines of tracebacks that overlap, so some lack frames.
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
    for seed in $(seq 12); do
        rm -rf "by$1.run"
        simulate "by$1" --seed "$seed"
        [ $status = 1 ] || unknown "exit status $status"
        jq -r '.failures[].signature' "by$1.run/manifest.json" >> "../by$1.signatures" || unknown "no manifest"
    done
    count=$(sort -u "../by$1.signatures" | wc -l)
}
count_signatures 1
[ "$count" = 1 ] || unknown "one thread at a time gives $count signatures"
count_signatures 4
[ "$count" = 1 ] && fixed "it has one signature"
broken "it has $count signatures"
