#!/bin/bash
# What goes wrong: a `wipe` with no `files` removes the host's files, but never gives their room back. The
#   empty disk is as full as before, and each further wipe adds to that. So a replica that fetches its data
#   again gets ENOSPC and is blamed, though it never holds more than 60% of its `disk_size`.
# Promise: scenario.md#faults and files.md#room. scenario.md, `wipe`: "Without those its disk is as installed".
# Cause: kernel/src/filesystem/damage.rs, wipe_disk, keeps `room` and counts on Stored::drop to lower it. But the
#   old tree is not dropped (by reading: parents and children hold each other). Its bytes stay allocated too.
# Fix: take the tree apart, as persistence::discard does, and assert that `room` is then zero.
. "$(dirname "$0")/../lib/common.sh"

cat > replica.sh <<'G'
echo "boot with $(df -k --output=used . | tail -n 1 | tr -d ' ') KiB used"
mkdir -p data
test -e data/snapshot || head -c 6000000 /dev/zero > data/snapshot || exit 1
sync
exec sleep 1000
G
scenario() {
    cat <<G
general: { stop_time: 10s }
hosts:
  db:
    disk_size: 10 MB
    processes: [{ path: sh, args: /scenario/replica.sh, expected_final_state: running }]
faults: [{ do: wipe, at: 2s, for: 1s $1 }]
G
}
simulate control < <(scenario ', files: data')
[ $status = 0 ] && [ "$(grep -c 'db: boot with 0 KiB' <<< "$said")" = 2 ] || unsure "the control, which wipes only data/, didn't pass"
simulate whole < <(scenario '')
used=$(grep -o 'db: boot with [0-9]* KiB' <<< "$said" | tail -n 1 | cut -d' ' -f4)
[ $status = 0 ] && gone "after the wipe $used KiB are used, and the data fits again"
grep -q 'No space left' <<< "$said" && bug "the wiped disk has $used KiB in use, and 6 MB no longer fit in 10 MB (exit $status)"
unsure "exit $status"
