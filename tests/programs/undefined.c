// Prints the flags that some instructions leave, from all clear and from all set, by each way of looking.
#include "task.h"

#include <ucontext.h>

enum { FLAGS = 0x8d5 };

#define SHOW_FLAGS(code) for (long before = 0; before <= FLAGS; before += FLAGS) { long flags; \
    __asm__ volatile("sub $128, %%rsp; mov $-3, %%rax; xor %%edx, %%edx; push %1; popf;" code "; pushf; pop %0; add $128, %%rsp" \
                     : "=r"(flags) : "r"(before) : "rax", "rcx", "rdx"); \
    printf("%lx%c", flags & FLAGS, before ? '\n' : ' '); }

static void show_fault(int signal, siginfo_t *info, void *context) {
    printf("%llx\n", ((ucontext_t *)context)->uc_mcontext.gregs[REG_EFL] & FLAGS), exit(0);
}

int main(void) {
    SHOW_FLAGS("imul $5, %%rax")
    SHOW_FLAGS("mul %%rax; jmp 1f; 1:")
    SHOW_FLAGS("bsf %%rax, %%rdx")
    SHOW_FLAGS("div %%rax")
    SHOW_FLAGS("shl $62, %%rax")
    SHOW_FLAGS("mov $62, %%ecx; shl %%cl, %%rax")
    SHOW_FLAGS("mov $64, %%ecx; shl %%cl, %%rax")
    SHOW_FLAGS("mov $0x40000001, %%ecx; shl %%cl, %%ecx")
    SHOW_FLAGS("mov $8, %%ecx; shr %%cl, %%al")
    SHOW_FLAGS("imul $5, %%rax; sets %%dl; test %%edx, %%edx")
    SHOW_FLAGS("imul $5, %%rax; rol $1, %%rax")
    SHOW_FLAGS("mov $48, %%ecx; shld %%cl, %%dx, %%ax; .byte 0x66, 0x0f, 0xca; shrd $16, %%ax, %%dx; or %%dx, %%ax")
    handle(SIGSEGV, show_fault, 0);
    __asm__ volatile("sub $128, %%rsp; push $0x8d5; popf; imul $5, %%eax; mov 0, %%eax; add $1, %%eax" ::"a"(-3));
}
