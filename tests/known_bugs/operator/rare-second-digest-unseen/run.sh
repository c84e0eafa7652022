#!/bin/bash
# What goes wrong: a sweep passes seeds that it has run only once, so a second digest of those would go unseen.
# Cause: to run each twice would double every sweep's cost. `--rerun-percent 100` does.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

mkdir project
echo '{ general: { stop_time: 1s }, hosts: { a: { processes: [{ path: /bin/date }] } } }' > project/s.yaml
has_unconfirmed() {
    t sweep project/s.yaml --seeds 1..5 --jobs 1 --store "$@" && t results $1 --json || unsure "$(said)"
    grep -q '"confirmed":false' out
}
has_unconfirmed twice --rerun-percent 100 && unsure "the control left a seed unconfirmed"
has_unconfirmed once || gone "each digest was confirmed"
bug "seeds passed whose digests no second run has confirmed"
