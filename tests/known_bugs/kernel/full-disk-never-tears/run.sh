#!/bin/bash
# What goes wrong: at the end of `disk_size`, a write of up to 64 KiB is taken whole or not at all. Linux takes the part
#   that fits, and the `disk_full` fault does so too. So a log writer that ignores a short write, and confirms a torn
#   record, passes; and ENOSPC comes while statfs still shows room.
# Promise: syscalls.md and files.md#room ("may write its `disk_size`, and then gets ENOSPC").
# Cause: kernel/src/filesystem/disk/faults.rs, end_of_write, looks only at the fault. content.rs, require_room, refuses a whole piece.
# Fix: let end_of_write also end at the last block for which the volume has room.
. "$(dirname "$0")/../lib/common.sh"

cat > log.py <<'G'
import os, time
file, confirmed = os.open('log', os.O_CREAT | os.O_WRONLY | os.O_APPEND), 0
try:
    while True:
        os.write(file, b'\1' * 50_000)  # The bug: the count is ignored.
        os.fsync(file)
        confirmed += 1
        time.sleep(0.1)
except OSError:
    pass
size = os.fstat(file).st_size
print('TORN' if size < confirmed * 50_000 else 'whole', 'records,', size, 'bytes,', os.statvfs('.').f_bavail * 4096, 'still free')
G
scenario() {
    cat <<G
general: { stop_time: 10s }
hosts: { db: { disk_size: 1 MiB, processes: [{ path: python3, args: -B /scenario/log.py }] } }
faults: [$1]
checks: [{ must_not_print: TORN }]
G
}
simulate control < <(scenario '{ do: disk_full, at: 1s }')
[ $status = 1 ] && grep -q 'db: TORN' <<< "$said" || unsure "the control, with disk_full, tore no record"
simulate filled < <(scenario '')
[ $status = 0 ] && bug "the disk filled with no short write, so the faulty log passes: $(grep -o 'whole records.*' <<< "$said")"
grep -q 'db: TORN' <<< "$said" && gone "the last write was short, as on Linux"
unsure "exit $status"
