#!/bin/bash
# A power cut costs as much as the files that were changed are large, however little of them was changed. A server that appends
# 100 bytes a second to a synced file of 300 MiB takes 14 core-seconds for 30 cuts, and 0.8 for 30 kills. With 1 GiB a cut takes
# 1.5 s. Chaos gives a pool up to 192 restarts, so a database of ordinary size makes a seed take minutes.
# Cause: kernel/src/filesystem/disk/cut.rs, remount, calls blocks.rs, Blocks::reload, which duplicates the whole image into the
# cache if any page of the file was dirty.
# Fix: keep the clean pages, and put back only those that differ from the device.
. "$(dirname "$0")/../../lib/common.sh"
cat > guest.c <<'C'
#include <fcntl.h>
#include <unistd.h>
static unsigned long block[8192], state = 1;
int main(void) {
    int fd = open("/var/tmp/table", O_CREAT | O_WRONLY | O_APPEND, 0600);
    if (!lseek(fd, 0, SEEK_END)) {
        for (int left = 16 * 300; left--; write(fd, block, sizeof block))
            for (int at = 0; at < 8192; at++) block[at] = state *= 0x9e3779b97f4a7c15;
        fsync(fd);
    }
    for (;; sleep(1)) write(fd, block, 100);
}
C
cc -O1 -w -o guest guest.c || unsure "no compiler"
milliseconds() {
    cat > s.yaml <<Y
general: { stop_time: 300s }
hosts:
  server: { processes: [{ path: ./guest, expected_final_state: running }] }
faults: [{ do: $1, every: 10s, for: 1s }]
Y
    local TIMEFORMAT='%U %S'
    { time t run s.yaml --workers 1 --out "$W/$1.run"; } 2>"$W/time" && awk '{ print int(1000 * ($1 + $2)) }' "$W/time"
}
kills=$(milliseconds kill) || unsure "the control failed: $(said 2)"
cuts=$(milliseconds crash) || unsure "$(said 2)"
[ "$cuts" -lt $((4 * kills)) ] && gone "power cuts take $cuts ms, and kills $kills"
bug "some 30 power cuts take $cuts ms of CPU, and as many kills $kills, with 300 MiB that are synced and never touched"
