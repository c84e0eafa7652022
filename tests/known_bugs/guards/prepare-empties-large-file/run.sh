#!/bin/bash
# A sparse file of over 4 GiB that `prepare` makes, such as a disk image with a header and a footer, reaches the hosts cut short,
# and nothing says so. A host that makes the same file for itself sees it whole.
# Cause: collect in crates/runner/src/prepare.rs reads the files from the preparing run's hosts/ folder, which leaves out
# holes beyond 4 GiB, and `make` drops that run's warnings.
# Fix: build the files from the trace's records, holes and all; until then, fail the step if its run has warned of an omission.
. "$(dirname "$0")/../../lib/common.sh"
cat > make.sh <<'END'
echo header > disk.img; truncate -s "$1" disk.img; echo footer >> disk.img
END
scenario() { cat <<END
general: { stop_time: 5s }
prepare: [{ run: sh /scenario/make.sh $1 }]
hosts:
  a: { processes: [{ path: sh, args: [-c, 'stat -c %s /prepared/disk.img; tail -c 7 /prepared/disk.img'] }] }
  b: { processes: [{ path: sh, args: [-c, 'sh /scenario/make.sh $1; stat -c %s disk.img; tail -c 7 disk.img; rm disk.img'] }] }
END
}
seen() { cat "$1"/hosts/"$2"/*.stdout | tr '\n\0' ' 0'; }
scenario 5M >small.yaml; scenario 5G >large.yaml
t run small.yaml -o small.run && [ "$(seen small.run a)" = "$(seen small.run b)" ] || unsure "the control: $(said)"
t run large.yaml -o large.run
[ $rc -ge 2 ] && [ $rc -le 4 ] && grep -q 'prepare\|disk.img' "$W/out" && gone "it is refused: $(said)"
[ $rc = 0 ] || unsure "exit $rc: $(said)"
[ "$(seen large.run a)" = "$(seen large.run b)" ] && gone "the file is whole"
grep -q disk.img "$W/out" && gone "it warns: $(grep disk.img "$W/out")"
bug "the prepared file has '$(seen large.run a)', the host's own has '$(seen large.run b)', and the run passes with no warning"
