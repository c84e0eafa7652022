// Calls and returns of generated code, made in every way that could show that the translator has its own.
// It prints no address, so the output must be that of Linux.
#include <ucontext.h>

#include "task.h"

enum { PAGE = 4096, STACK = 64 * PAGE };

// Each routine has its own stack in `rdi`.
__asm__(
    ".section .rodata\n"
    "first:\n"
    ".macro ROUTINE name; \\name: push %rbp; mov %rsp, %rbp; mov %rdi, %rsp; xor %eax, %eax; .endm\n"
    ".macro END; mov %rbp, %rsp; pop %rbp; ret; .endm\n"

    // Deeper than any processor's stack of returns, by direct and indirect calls.
    "ROUTINE recurse; mov $5000, %edx; lea 2f(%rip), %r11; call 1f; END\n"
    "1: dec %edx; jz 3f; call *%r11; inc %eax; 3: ret\n"
    "2: call 1b; add $3, %eax; ret\n"

    // Two stacks take turns, so no return matches the last call.
    "ROUTINE take_turns; lea -4096(%rsp), %rsi; lea 2f(%rip), %rcx; mov %rcx, (%rsi); mov $1000, %edx\n"
    "1: call 3f; lea (%rax, %rax, 2), %eax; dec %edx; jnz 1b; END\n"
    "2: inc %eax; call 3f; add $7, %eax; call 3f; jmp 2b\n"
    "3: xchg %rsi, %rsp; ret\n"

    // The callee skips what follows its call, in every other round. Both addresses have the same low 16 bits.
    "ROUTINE redirect; mov $1000, %edx\n"
    "1: call 4f; 2: inc %eax; 3: dec %edx; jnz 1b; END\n"
    "4: test $1, %dl; jz 5f; addq $65536, (%rsp); 5: ret\n"
    ".skip 2b + 65536 - .; add $1000, %eax; jmp 3b\n"

    // The callee rewrites the instruction to which it returns.
    "ROUTINE rewrite; mov $100, %edx\n"
    "1: call 3f; add $0x1000, %eax; 2: dec %edx; jnz 1b; END\n"
    "3: mov (%rsp), %rcx; incl 1(%rcx); ret\n"

    // With alignment checks, and flags and registers that live across the call.
    "ROUTINE keep; pushf; orl $1 << 18, (%rsp); popf; mov $1000, %edx; mov $5, %ecx; mov $9, %r11d\n"
    "1: cmp $500, %edx; call 2f; adc %ecx, %eax; add %r11d, %eax; dec %edx; jnz 1b\n"
    "pushf; andl $~(1 << 18), (%rsp); popf; END\n"
    "2: ret\n"

    // Each ends with a fault.
    "ROUTINE overflow; mov $5, %ecx; mov $9, %r11d; 1: call 1b\n"
    "ROUTINE overflow_indirectly; mov $5, %ecx; mov $9, %r11d; lea 1f(%rip), %rdx; 1: call *%rdx\n"
    "ROUTINE underflow; mov $5, %ecx; mov $9, %r11d; ret\n"
    "ROUTINE return_nowhere; mov $5, %ecx; mov $9, %r11d; call 1f; 1: btsq $62, (%rsp); ret\n"

    // The callee's stack is read-only when it returns.
    "ROUTINE read_only; call 1f; END\n"
    "1: sub $4096, %rdi; mov $4096, %esi; mov $1, %edx; mov $10, %eax; syscall; ret\n"

    // Loops with no direct branch, until another thread changes the word at `rsi`.
    "ROUTINE spin_jumping; lea 1f(%rip), %rcx; mov %rcx, (%rsi); 1: jmp *(%rsi)\n"
    "ROUTINE spin_returning; lea 1f(%rip), %rcx; mov %rcx, (%rsi); 1: push (%rsi); ret\n"
    "released: END\n"
    "last: .text");

#define ROUTINES(DO)                                                                              \
    DO(recurse) DO(take_turns) DO(redirect) DO(rewrite) DO(keep) DO(overflow) DO(overflow_indirectly) \
    DO(underflow) DO(return_nowhere) DO(read_only) DO(spin_jumping) DO(spin_returning)
#define DECLARE(name) extern const char name[];
ROUTINES(DECLARE)
extern const char first[], released[], last[];

static char *code, *stack, *volatile onward;

static void on_fault(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    printf("  signal %d at %ld, stack %ld, rcx %lld, r11 %lld\n", signal, (char *)registers[REG_RIP] - code,
           (char *)registers[REG_RSP] - stack, registers[REG_RCX], registers[REG_R11]);
    registers[REG_RIP] = (greg_t)(code + (released - first));
}

static void *release(void *unused) {
    while (!onward) usleep(1000);
    onward = code + (released - first);
    return unused;
}

// Of all that the routine has left on its stack.
static unsigned hash_of_stack(void) {
    unsigned hash = 0;
    for (char **word = (char **)stack; word < (char **)(stack + STACK); word++) {
        unsigned long value = (unsigned long)*word & ~(1UL << 62), offset = value - (unsigned long)code;
        hash = hash * 31 + (offset < (unsigned long)(last - first) ? offset : value);
    }
    return hash;
}

static void run(const char *name, const char *routine) {
    pthread_t releaser;
    int spins = !strncmp(name, "spin", 4);
    stack = (char *)MUST(mmap(0, STACK + 2 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) + PAGE;
    MUST(mprotect(stack, STACK, PROT_READ | PROT_WRITE));
    onward = 0;
    if (spins) pthread_create(&releaser, 0, release, 0);
    int result = ((int (*)(char *, char *volatile *))(code + (routine - first)))(stack + STACK, &onward);
    if (spins) pthread_join(releaser, 0);
    printf("%s: %d, leaving %x\n", name, result, hash_of_stack());
}

int main(void) {
    static char handlers_stack[STACK];
    MUST(sigaltstack(&(stack_t){.ss_sp = handlers_stack, .ss_size = STACK}, 0));
    struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    MUST(sigaction(SIGSEGV, &action, 0));
    code = (char *)MUST(mmap(0, last - first, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    memcpy(code, first, last - first);
#define RUN(name) run(#name, name);
    ROUTINES(RUN)
}
