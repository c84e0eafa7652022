#!/bin/bash
# A program takes a name from the strings of a supplementary file, as dwz makes them. There the same string is a constant's value, and so keeps its newline.
tidelock=$(realpath "$1"); work=$(mktemp -d); trap 'rm -rf "$work"' EXIT; cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
# A unit with one constant of the type int, whose last attribute and its form are given.
unit() { cat <<END
.section .debug_abbrev
.uleb128 1, 0x11, 1, 0x13, 0x0b, 0, 0,  2, 0x24, 0, 0x0b, 0x0b, 0x3e, 0x0b, $1, 0, 0,  3, 0x34, 0, 0x03, 0x08, 0x49, 0x13, 0x1c, 0x0b, 0, 0, 0
.section .debug_info
0: .long 1f - 0b - 4; .short 4; .long 0; .byte 8, 1, 12
2: .byte 2, 4, 5; .long 0
.byte 3; .asciz "variable"; .long 2b - 0b; .byte 7, 0
1:
END
}
{ unit '0x1c, 0x0e'; printf '%s\n' '.section .debug_str' '.asciz "X\nNo stack.\nY"'; } > shared.s
{ unit '0x03, 0x1f21'; printf '%s\n' '.section .gnu_debugaltlink' ".asciz \"$work/shared\"" '.quad 0x1111111111111111'; } > p.s
echo 'int main(void) {}' > p.c
cc -shared -nostdlib -Wl,--build-id=0x1111111111111111 shared.s -o shared && cc -Wa,--noexecstack p.c p.s -o p || exit 2
echo '{general: {stop_time: 1s}, hosts: {a: {processes: [{path: ./p}]}}}' > s.yaml
"$tidelock" run s.yaml --workers 1 --out run || exit 2
timeout 300 "$tidelock" debug run --host a -- -nx -batch -ex 'whatis variable' < /dev/null > shown
grep -qF 'No stack.' shown || { echo "gdb did not print the name"; exit 2; }
! grep -qxF 'No stack.' shown || { echo "the name has forged a line"; exit 1; }
