#!/bin/bash
# What goes wrong: a store keeps 40,000 segment files mapped, each beyond its end, which Linux allows with its default `vm.max_map_count`.
#   Here the run has no result: "this machine refused `mprotect`: ENOMEM". journal/bugs/many-mappings-are-quadratic.md calls this
#   very case fixed, and its first script now ends so.
# Cause (a guess): the part of a mapping beyond its file's end is a second real mapping. See also engine/merging-exhausts-mappings.
# Fix: one account of real mappings, which every user of them asks.
. "$(dirname "$0")/../../lib/common.sh"
cat > segments.c <<'C'
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int count, char **words) {
    static char name[32], bytes[5000];
    for (int i = 0; i < atoi(words[1]); i++) {
        sprintf(name, "%d", i);
        int file = open(name, O_CREAT | O_RDWR, 0644);
        if (mmap(0, 65536, PROT_READ, MAP_SHARED, file, 0) == MAP_FAILED || write(file, bytes, sizeof bytes) < 0) return 1;
        close(file);
        unlink(name);
    }
}
C
cc -O1 -o segments segments.c && mkdir "$W/native" || unsure "no compiler"
(cd "$W/native" && "$W/scenario/segments" 40000) || unsure "Linux refuses it here"
try() {
    echo "{ general: { stop_time: 100s }, hosts: { db: { processes: [{ path: ./segments, args: '$1' }] } } }" > s.yaml
    t run s.yaml --out "$W/$1.run"
}
try 10000 || unsure "the control fails: $(said)"
try 40000 && gone "40,000 mapped files run"
bug "40,000 mapped files, which Linux holds, give exit $rc: $(said)"
