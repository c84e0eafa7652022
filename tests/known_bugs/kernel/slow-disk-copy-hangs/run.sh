#!/bin/bash
# What goes wrong: under `slow_disk`, a copy_file_range or sendfile whose two ends both wait for the device (O_DIRECT on both,
#   or O_DIRECT to O_SYNC) never returns while the fault lasts. A correct program that copies 4 KiB is blamed for hanging.
# Promise: scenario.md#faults. scenario.md, `slow_disk`: such transfers "take `latency`".
# Cause: kernel/src/filesystem/disk/delays.rs, wait_for_faults, keeps one DeviceWait for a call, found by its type. On each
#   retry the read uses up the wait that has just ended, and the write begins a new one.
# Fix: keep the waits that are over until the call ends, or wait once for the whole call. (A copy to an O_SYNC file now
#   also takes `latency` for each 64 KiB.)
. "$(dirname "$0")/../lib/common.sh"

cat > copier.py <<'G'
import os, sys, time
with open('a', 'wb') as file:
    file.write(b'\1' * 4096)
source = os.open('a', os.O_RDONLY | os.O_DIRECT)
target = os.open('b', os.O_CREAT | os.O_WRONLY | (os.O_DIRECT if sys.argv[1] == 'both' else 0))
began = time.time()
print('copied', os.copy_file_range(source, target, 4096), 'bytes in %.2f s' % (time.time() - began))
G
scenario() {
    cat <<G
general: { stop_time: 100s }
hosts: { db: { processes: [{ path: python3, args: -B /scenario/copier.py $1, start_time: 1s }] } }
faults: [{ do: slow_disk, at: 0s, latency: 10ms }]
G
}
simulate control < <(scenario one)
[ $status = 0 ] || unsure "the control, with O_DIRECT at one end, didn't pass"
simulate both < <(scenario both)
[ $status = 0 ] && gone "$(grep -o 'copied.*' <<< "$said")"
grep -q 'still running' <<< "$said" && bug "with a latency of 10 ms, a copy of 4 KiB has not returned after 99 s"
unsure "exit $status"
