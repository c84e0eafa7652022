#!/bin/bash
# What goes wrong: somebody who may write to a store gives a failing seed a pass, and its owner's commands believe it.
# Cause: a result has checksums, and no signature or second witness (docs/security.md).
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

mkdir project forger
cat > project/s.yaml <<END
general: { stop_time: 1s }
hosts: { a: { processes: [{ path: /bin/echo, args: wrong }] } }
checks: [{ run: [grep, -rq, right, a] }]
END
sweep() { t sweep project/s.yaml --seeds 1 --jobs 1 --store $1; }
sweep honest; [ $rc = 1 ] || unsure "the control: $(said)"
ln -s /bin/true forger/grep
PATH=$W/forger:$PATH XDG_CACHE_HOME=$W/forger/cache XDG_STATE_HOME=$W/forger/state sweep forged || unsure "$(said)"
t verify forged && sweep forged || gone "the forgery is noticed"
bug "verify and a resumed sweep passed a seed that fails"
