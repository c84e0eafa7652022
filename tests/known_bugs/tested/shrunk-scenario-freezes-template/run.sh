#!/bin/bash
# The bug is in a configuration file that hosts get as a `template`. When `shrink` takes a host out of its group, it copies that file's text into the scenario, and
# says nothing. Once the file is mended the original passes, and the shrunk scenario still fails. As a regression test it never reads the file again.
# Cause: `spell_settings` in crates/scenario/src/variant/spell.rs turns every `template` into a `text`, even one that has no placeholder.
# Fix: keep a template whose text means the same outside the group, and name the others beside the hosts and the time that were removed.
. "$(dirname "$(realpath "$0")")/../../lib/common.sh"
cat > s.yaml <<'END'
general: { stop_time: 10s }
hosts:
  db:
    count: 3
    files: { conf: { template: db.conf } }
    processes: [{ path: sh, args: [-c, 'if [ {index} = 2 ] && grep -q never conf; then echo LOST; fi'] }]
checks: [{ must_not_print: LOST }]
END
echo 'fsync never' > db.conf
t run s.yaml --out "$W/failing.run"; [ $rc = 1 ] || unsure "the run gives $rc: $(said)"
timeout 100 "$T" shrink "$W/failing.run" --out "$W/small.run" > "$W/small.yaml" 2> "$W/remarks" || unsure "shrink: $(tail -1 "$W/remarks")"
echo 'fsync always' > db.conf
t run s.yaml --out "$W/mended.run" || unsure "mended, the original gives $rc: $(said)"
t run "$W/small.yaml" --out "$W/again.run" && gone "the shrunk scenario passes too"
[ $rc = 1 ] || unsure "it gives $rc: $(said)"
grep -q db.conf "$W/remarks" && gone "shrink names the file"
bug "the shrunk scenario still has:$(grep -o ' fsync never' "$W/small.yaml")"
