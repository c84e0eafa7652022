#!/bin/bash
# If a program makes temporary files with random names in a folder that exists (a bind, the scenario's folder, /var/lib), a sweep
# costs the square of its seeds. With 500 names a seed, 100 seeds take 26 core-seconds and 195 take 90, where 400 seeds that use
# /tmp take 7. The submitter does that work one seed at a time, so more processors don't help, and its memory grows too.
# Cause: each seed's missing names become a layer of the store, even once a Family covers them. For each such seed,
# sweep/src/bundle.rs, Bundle::add, calls origin.rs, Origin::require_unchanged, which looks up every name of every earlier seed on
# the disk again. Origin::saw then copies the whole listing, and Bundle::listing builds it anew for the next run.
# Fix: keep no name that a family answers, and check only what is not a missing name of a family, or the family's folder once.
. "$(dirname "$0")/../../lib/common.sh"
mkdir data
cat > guest.c <<'C'
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    for (int left = 200; left--; usleep(1000)) {
        char name[99];
        sprintf(name, "%s/upload.XXXXXX", words[1]);
        if (close(mkstemp(name)) || unlink(name)) return 1;
    }
}
C
cc -O1 -o guest guest.c || unsure "no compiler"
milliseconds() { # The CPU time of a sweep of so many seeds, whose files go to this folder.
    cat > s.yaml <<Y
general: { stop_time: 5s }
hosts:
  server: { files: { /data: { bind: data } }, processes: [{ path: ./guest, args: $2 }] }
Y
    local TIMEFORMAT='%U %S'
    rm -rf "$W/s.store"
    { time LIMIT=170 t sweep s.yaml --seeds "1..$1" --jobs 2 --store "$W/s.store"; } 2>"$W/time" &&
        awk '{ print int(1000 * ($1 + $2)) }' "$W/time"
}
few=$(milliseconds 25 /tmp) && many=$(milliseconds 200 /tmp) || unsure "the control failed: $(said 2)"
[ "$many" -lt $((few * 13)) ] || unsure "the control grows from $few to $many ms"
few_bound=$(milliseconds 25 /data) && many_bound=$(milliseconds 200 /data) || unsure "$(said 2)"
[ "$many_bound" -lt $((few_bound * 13)) ] && gone "eight times the seeds take $many_bound ms for $few_bound"
bug "eight times the seeds take $many_bound ms of CPU for $few_bound in a bound folder, and $many for $few in /tmp"
