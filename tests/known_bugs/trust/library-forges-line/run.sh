#!/bin/bash
# A program puts a newline in a library's name, in the loader's list. It begins a line that looks like gdb's own.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > p.c <<'END'
#include <link.h>
#include <unistd.h>
int main(void) { _r_debug.r_map->l_next->l_next->l_name = "/X\nNo stack.\nY"; sleep(1); }
END
cc p.c -o p || exit 2
echo '{general: {stop_time: 2s}, hosts: {a: {processes: [{path: ./p}]}}}' > s.yaml
"$tidelock" run s.yaml --workers 1 --out run || exit 2
timeout 300 "$tidelock" debug run --host a --at 0.5s -- -nx -batch -ex 'info sharedlibrary' < /dev/null > shown
grep -qF 'No stack.' shown || { echo "gdb did not print the name"; exit 2; }
! grep -qxF 'No stack.' shown || { echo "the name has forged a line"; exit 1; }
