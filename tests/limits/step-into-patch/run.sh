#!/bin/bash
# An `iretq` sets the trap flag and lands in a tiny function, whose patch covers several instructions. The run stops by name.
# A debugger's replay has no such patch, so it goes on, and leaves the stored run.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
gcc -x c -O2 -o scenario/guest - <<'END' || exit 2
#include <signal.h>
#include <unistd.h>
void step(void (*)(void)), tiny(void);
asm("step: .cfi_startproc; mov %rsp, %rcx; mov %ss, %eax; push %rax; push %rcx; pushf; orb $1, 1(%rsp);"
    "mov %cs, %eax; push %rax; push %rdi; iretq; .cfi_endproc\n"
    "tiny: .cfi_startproc; mov %rdi, %rsi; mov %rdi, %rdx; syscall; ret; .cfi_endproc");
void trapped(int signal) { _exit(0); }
int main(void) {
    signal(SIGTRAP, trapped);
    step(tiny);
    return 1;
}
END
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts: { host: { processes: [{ path: ./guest }] } }
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0 | 3) ;; *) exit 2 ;; esac
"$tidelock" debug run --host host -- -batch -ex continue -ex continue > said 2>&1 < /dev/null
cat said
grep -q 'has left the path of the stored run' said && exit 1
grep -q 'identical: ' said || exit 2
