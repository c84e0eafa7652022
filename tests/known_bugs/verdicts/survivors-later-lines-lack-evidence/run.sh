#!/bin/bash
# What goes wrong: a thread ends with "invariants broken:", and a second line that isn't indented. With one problem known, another passes.
# The promise is in docs/verdicts.md: "Evidence is the whole message".
# The cause: a host's passage (kernel/src/supervisor/lines/passage.rs) doesn't say which lines were written at once, and may lack them.
# A fix: keep the rest of a cue's write in its passage, and mark where that ends.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
[ -x /usr/bin/python3 ] || unsure "no Python"
cat > db.py <<'END'
import threading
def audit():
    assert False, "invariants broken:\n" + open("/scenario/problem").read()
threading.Thread(target=audit).start()
END
echo '{ general: { stop_time: 5s }, hosts: { db: { processes: [{ path: /usr/bin/python3, args: /scenario/db.py }] } } }' > s.yaml
printf 'the cache is stale' > problem
t sweep s.yaml --seeds 1..1 --store "$W/mon.store"; [ $rc = 1 ] || unsure "the first night gives $rc: $(said)"
t known add "$W/known.yaml" "$W/mon.store" || unsure "known add: $(said)"
printf 'a confirmed write is lost' > problem
t sweep s.yaml --seeds 2..2 --store "$W/tue.store" --known "$W/known.yaml" && bug "the lost write passes with the stale cache known"
[ $rc = 1 ] || unsure "it gives $rc: $(said)"
gone "the second line tells the bugs apart"
