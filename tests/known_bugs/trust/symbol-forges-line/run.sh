#!/bin/bash
# A newline in a function's name begins a line that looks like gdb's own.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
echo 'void XXXXXXXXXXXXXXXX(void) {} int main(void) { XXXXXXXXXXXXXXXX(); }' > p.c
cc -g p.c -o p && rm p.c && LC_ALL=C sed -i 's/X\{16\}/XXXX\nNo stack.\nY/g' p || exit 2
echo '{general: {stop_time: 1s}, hosts: {a: {processes: [{path: ./p}]}}}' > s.yaml
"$tidelock" run s.yaml --workers 1 --out run || exit 2
timeout 300 "$tidelock" debug run --host a -- -nx -batch -ex 'info functions ^XXXX' < /dev/null > shown
grep -qF 'No stack.' shown || { echo "gdb did not print the name"; exit 2; }
! grep -qxF 'No stack.' shown || { echo "the name has forged a line"; exit 1; }
