// A fault in a fence, or where a dynamic linker saves vector registers, is at the program's own instruction.
#include "guest.h"
#include <signal.h>
#include <sys/mman.h>
#include <ucontext.h>

// Each works on the page that it is given, as its stack.
typedef void Code(char *page);
Code fence, save, clear_and_save, restore;
#define ON_PAGE(name, code) \
    asm(#name ": .cfi_startproc; mov %rsp, %rsi; mov %rdi, %rsp; mov $7, %eax;" code "; mov %rsi, %rsp; ret; .cfi_endproc")
ON_PAGE(fence, "lock orq $0, (%rsp)");
ON_PAGE(save, "mov $0xee, %eax; xor %edx, %edx; xsave 64(%rsp)");
ON_PAGE(clear_and_save, "mov $0xee, %eax; xor %edx, %edx; mov %rdx, 576(%rsp); mov %rdx, 584(%rsp); xsave 64(%rsp)");
ON_PAGE(restore, "mov $0xee, %eax; xor %edx, %edx; xrstor 64(%rsp)");

static char *page;
static Code *volatile running;
static volatile long offset, rax;

static void mend(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    offset = registers[REG_RIP] - (long)running, rax = registers[REG_RAX];
    mprotect(page, 4096, PROT_READ | PROT_WRITE);
}

static void fault_in(Code *code) {
    MUST(mprotect(page, 4096, PROT_NONE));
    offset = -1, running = code, code(page);
}

int main(void) {
    static char stack[1 << 16];
    page = (char *)MUST(mmap(0, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    MUST(sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, 0));
    MUST(sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = mend, .sa_flags = SA_SIGINFO | SA_ONSTACK}, 0));
    Code *codes[] = {fence, save, clear_and_save, restore};
    for (int at = 0; at < 4; at++) fault_in(codes[at]), SHOW(offset), SHOW(rax);
    // One fence in 1,024 takes another way.
    long misplaced = 0;
    for (int round = 0; round < 2100; round++) {
        fault_in(fence), misplaced += offset != 11;
        if (round == 1050) fence(page);
    }
    SHOW(misplaced);
}
