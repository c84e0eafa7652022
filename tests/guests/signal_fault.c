// Faults, signal frames and alternate stacks.
#include "task.h"
#include <setjmp.h>
#include <ucontext.h>

static sigjmp_buf back;
static char *expected, alternate[65536];

static void escape(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    stack_t stack;
    sigaltstack(0, &stack);
    printf("signal %d code %d address %d trap %lld stack %d\n", signal, info->si_code,
            info->si_addr == expected || info->si_addr == (void *)registers[REG_RIP], registers[REG_TRAPNO],
            stack.ss_flags);
    siglongjmp(back, 1);
}

static void mend(int signal, siginfo_t *info, void *pointer) {
    ucontext_t *context = pointer;
    unsigned control;
    __asm__ volatile("stmxcsr %0; pxor %%xmm7, %%xmm7" : "=m"(control)::"xmm7");
    SHOW(control), SHOW(context->uc_flags), SHOW(context->uc_mcontext.gregs[REG_CSGSFS]);
    SHOW(context->uc_mcontext.fpregs->_xmm[7].element[0]), SHOW((uintptr_t)context % 16);
    SHOW((char *)info - (char *)context);
    context->uc_mcontext.gregs[REG_RIP] += 2;
    context->uc_mcontext.gregs[REG_RCX] = 77;
}

static int recurse(volatile char *above) {
    volatile char frame[4096] = {*above};
    return recurse(frame) + frame[1];
}

#define FAULT(...) if (!sigsetjmp(back, 1)) { __VA_ARGS__; }

int main(void) {
    int signals[] = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP};
    for (int i = 0; i < 5; i++) handle(signals[i], escape, SA_ONSTACK);
    volatile int zero = 0, ten = 10;
    FAULT(*(volatile char *)(expected = (char *)8) = 1);
    FAULT(*(volatile char *)(expected = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) = 1);
    FAULT(zero = ten / zero);
    FAULT(__builtin_trap());
    FAULT(expected = 0; __asm__("int3"));
    FAULT(__asm__("hlt"));
    // Past the end of a file, in a mapping that is not executable.
    FAULT(((void (*)(void))mmap(0, 4096, PROT_READ, MAP_SHARED, memfd_create("empty", 0), 0))());

    handle(SIGILL, mend, 0);
    long vector, counter = 1;
    __asm__ volatile("movq %2, %%xmm7; ud2; movq %%xmm7, %0" : "=r"(vector), "+c"(counter) : "r"(1234L) : "xmm7");
    SHOW(vector), SHOW(counter);

    SHOW(sigaltstack(&(stack_t){alternate, 0, 100}, 0));
    SHOW(sigaltstack(&(stack_t){alternate, 8, sizeof alternate}, 0));
    SHOW(sigaltstack(&(stack_t){alternate, 0, sizeof alternate}, 0));
    FAULT(*(volatile char *)expected = 1);
    IN_CHILD(if (!sigsetjmp(back, 1)) recurse(""));
    IN_CHILD(sigaltstack(&(stack_t){0, SS_DISABLE}, 0), recurse(""));
    IN_CHILD(mask(SIG_BLOCK, SIGSEGV), *(volatile char *)expected = 1);
    IN_CHILD(signal(SIGSEGV, SIG_DFL), *(volatile char *)MAP_FAILED = 1);
    IN_CHILD(signal(SIGFPE, SIG_IGN), zero = ten / zero);
    IN_CHILD(signal(SIGSEGV, SIG_DFL); __asm__("mov $8, %esp; mov $15, %eax; syscall"));
}
