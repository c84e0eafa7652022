#!/bin/bash
# A program touches the second page below a `MAP_GROWSDOWN` mapping, and counts the pages that were added.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
cat > grow.c <<'END'
#include <stdio.h>
#include <sys/mman.h>
int main(void) {
    int room = 32 << 20, flags = MAP_PRIVATE | MAP_ANONYMOUS, pages = 0;
    char *start = mmap(0, room, PROT_NONE, flags, -1, 0), *top = start + room - 4096;
    munmap(start + 4096, room - 8192);
    mmap(top, 4096, PROT_READ | PROT_WRITE, flags | MAP_FIXED | MAP_GROWSDOWN, -1, 0);
    top[-8192] = 1;
    for (unsigned char resident; !mincore(top - 4096 * (pages + 1), 4096, &resident);) pages++;
    printf("%d\n", pages);
}
END
cc grow.c -o grow && [ "$(./grow)" = 2 ] || exit 2
cat > s.yaml <<'END'
general: { stop_time: 1s }
hosts: { h: { processes: [{ path: /scenario/grow }] } }
END
"$T" run s.yaml --workers 1 --out run || exit 2
[ "$(cat run/hosts/h/*.stdout)" = 2 ]
