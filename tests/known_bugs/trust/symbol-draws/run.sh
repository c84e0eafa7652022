#!/bin/bash
# On a terminal, a function's name that gdb prints can move the cursor up and erase what was there.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
echo 'void XXXXXXXXXX(void) {} int main(void) { XXXXXXXXXX(); }' > p.c
cc -g p.c -o p && LC_ALL=C sed -i 's/X\{10\}/X\x1b[7A\x1b[2KX/g' p || exit 2
echo '{general: {stop_time: 1s}, hosts: {a: {processes: [{path: ./p}]}}}' > s.yaml
"$tidelock" run s.yaml --workers 1 --out run || exit 2
printf 'set pagination off\nset confirm off\ninfo functions ^X\nquit 0\n' > keys
TERM=xterm timeout 300 script -qec "'$tidelock' debug run --host a -- -nx" /dev/null < keys > shown
grep -qF '[2KX' shown || { echo "gdb did not print the name"; exit 2; }
! grep -qF $'X\e[7A' shown || { echo "the name has moved the cursor"; exit 1; }
