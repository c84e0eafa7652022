#!/bin/bash
# What goes wrong: a history has a known write skew and a new cycle of reads, and the sweep exits with 0.
# The cause: the search ends at the smallest cycle, and doesn't go on without it.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

cat > client.sh <<'END'
# Prints transactions that all overlap.
together() {
    for type in invoke ok; do
        number=0
        for steps in "$@"; do
            number=$((number + 1))
            [ $type = invoke ] && steps=$(echo "$steps" | sed 's/\[[0-9]*\]/null/')
            echo "history: {\"process\": $number, \"type\": \"$type\", \"f\": \"txn\", \"value\": [$steps]}"
        done
    done
}
skew() { together '["r", 1, []], ["append", 2, 1]' '["r", 2, []], ["append", 1, 1]'; }
reads() { together '["append", 3, 1], ["r", 5, [1]]' '["append", 4, 1], ["r", 3, [1]]' '["append", 5, 1], ["r", 4, [1]]'; }
for part in "$@"; do $part; done
END
night() {
    cat > night.yaml <<END
general: { stop_time: 10s }
hosts: { client: { processes: [{ path: sh, args: /scenario/client.sh $2 }] } }
checks: [{ history: serializable, name: isolated }]
END
    timeout 100 "$TIDELOCK" sweep night.yaml --seeds 1 --store "../$1" "${@:3}" > "../$1.log" 2>&1
    status=$?
}
night first skew
grep -q G2-item ../first.log || unknown "the first night has no write skew"
night control reads --known ../first
grep -q 'new: .*G1c' ../control.log || unknown "the cycle of reads alone is not found"
night both 'skew reads' --known ../first
[ $status = 0 ] && broken "the known write skew hid the cycle of reads"
grep -q 'new: .*G1c' ../both.log && fixed "the cycle of reads is new"
unknown "exit status $status"
