#!/bin/bash
# A program's debugging information is in a separate file, which gdb opens itself. A newline in a name there begins a line that looks like gdb's own.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
echo 'struct XXXXXXXXXXXXX { int field; } variable; int main(void) {}' > p.c
cc -g -gsplit-dwarf -c p.c && cc p.o -o p || exit 2
LC_ALL=C sed -i 's/X\{13\}/X\nNo stack.\nY/g' p.dwo
echo '{general: {stop_time: 1s}, hosts: {a: {processes: [{path: ./p}]}}}' > s.yaml
"$tidelock" run s.yaml --workers 1 --out run || exit 2
timeout 300 "$tidelock" debug run --host a -- -nx -batch -ex 'whatis variable' < /dev/null > shown
grep -qF 'No stack.' shown || { echo "gdb did not print the name"; exit 2; }
! grep -qxF 'No stack.' shown || { echo "the name has forged a line"; exit 1; }
