#!/bin/bash
# A computed call lands inside an operand, and finds `rsqrtss` there. It gives the real processor's
# approximation, on which vendors differ, and not the exact result that the same instruction gives elsewhere.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -o scenario/guest - <<'END' || exit 2
extern char hiding[];
float plain(float);
__asm__(".text; .balign 4096; hiding: .cfi_startproc; .byte 0x48, 0xb8; rsqrtss %xmm0, %xmm0; ret; nop; nop; nop; ret; .cfi_endproc\n"
        "plain: .cfi_startproc; rsqrtss %xmm0, %xmm0; ret; .cfi_endproc; .balign 4096, 0xcc");
static volatile int offset = 2;
int main(void) { return ((float (*)(float))(hiding + offset))(3) != plain(3); }
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: ./guest}]}}}' > scenario/it.yaml
scenario/guest || exit 2
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
