#!/bin/bash
# In gdb's TUI, a carriage return in a function's name writes over the start of the name's own line.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
echo 'void XXXXXXXXXX(void) {} int main(void) { XXXXXXXXXX(); }' > p.c
cc -g p.c -o p && rm p.c && LC_ALL=C sed -i 's/X\{10\}/XXXX\rYYYYY/g' p || exit 2
echo '{general: {stop_time: 1s}, hosts: {a: {processes: [{path: ./p}]}}}' > s.yaml
"$tidelock" run s.yaml --workers 1 --out run || exit 2
printf 'set confirm off\ninfo functions ^XXXX\nquit 0\n' > keys
TERM=xterm timeout 300 script -qec "'$tidelock' debug run --host a -- -nx -ex 'tui enable' -ex 'set height 0'" /dev/null < keys > shown
grep -qF YYYYY shown || { echo "gdb did not print the name"; exit 2; }
grep -qE 'XXXX(\^M|\\u000d)?YYYYY' shown || { echo "the name has written over its line"; exit 1; }
