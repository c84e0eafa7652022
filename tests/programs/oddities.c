// Does things with the processor whose outcome the real kernel or the real processor would choose,
// or that could upset the shim. Each is done in a child, which prints what happened.
#include <sys/mman.h>
#include <time.h>
#include <ucontext.h>

#include "guest.h"

enum { PAGE = 4096, TRAP = 1 << 8, NESTED_TASK = 1 << 14, ALIGNMENT_CHECK = 1 << 18 };
static const uint64_t SHIM = 0x6f0000000000, VSYSCALL = 0xffffffffff600000;

static void on_fault(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    uint64_t address = signal == SIGSEGV ? (uint64_t)info->si_addr : 0;
    printf("SIG%s code %d at %lx trap %lld\n", sigabbrev_np(signal), info->si_code, address, registers[REG_TRAPNO]);
    _exit(0);
}

// Sets flags, makes a call at a site that can be patched, and returns which of them it left. The `nop` keeps it so.
long call_with_flags(long flags, const char *path);
__asm__(".text; call_with_flags: .cfi_startproc; mov %rdi, %rdx; mov %rsi, %rdi; xor %esi, %esi;"
        "pushf; pushf; or %rdx, (%rsp); popf; nop; mov $21, %eax; syscall; pushf; pop %rax; popf;"
        "and %r11, %rax; and %rdx, %rax; ret; .cfi_endproc");

// Sets flags, and computes for long enough that the watchdog looks.
void compute_with_flags(long flags, long turns);
__asm__(".text; compute_with_flags: .cfi_startproc; pushf; pushf; or %rdi, (%rsp); popf; push %rsi;"
        "1: decq (%rsp); jnz 1b; pop %rsi; popf; ret; .cfi_endproc");

static void *generate(uint64_t address, const char *code, size_t bytes) {
    void *page = (void *)(address & -PAGE);
    if (mmap(page, PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) != page)
        puts(strerrorname_np(errno)), _exit(0);
    return memcpy((void *)address, code, bytes);
}

static void in_32_bit_mode(const char *code, size_t bytes) {
    struct __attribute__((packed)) { uint32_t offset; uint16_t selector; } far = {0x10000000, 0x23};
    generate(far.offset, code, bytes);
    __asm__ volatile("ljmp *%0" : : "m"(far));
}

#define CASE(name, ...) \
    do { \
        if (argc == 1 || !strcmp(argv[1], name)) { \
            printf("%s: ", name); \
            IN_CHILD(__VA_ARGS__); \
        } \
    } while (0)

int main(int argc, char **argv) {
    const int faults[] = {SIGSEGV, SIGBUS, SIGILL, SIGTRAP};
    for (int i = 0; i < 4; i++) sigaction(faults[i], &(struct sigaction){.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO}, 0);
    if (argc > 1 && !strcmp(argv[1], "32-bit")) in_32_bit_mode("\xf4", 1);
    CASE("alignment check", printf("%lx\n", call_with_flags(ALIGNMENT_CHECK, "//usr/bin/../lib" + 1)));
    CASE("nested task", printf("%lx\n", call_with_flags(NESTED_TASK, "/")));
    CASE("watched", compute_with_flags(ALIGNMENT_CHECK | NESTED_TASK, 300000000), puts("done"));
    CASE("trap flag", call_with_flags(TRAP, "/"));
    CASE("vsyscall", printf("%d\n", ((long (*)(void *))(VSYSCALL + 0x400))(0) == time(0)));
    CASE("vsyscall, misaligned", ((long (*)(void *))(VSYSCALL + 1))(0));
    CASE("vsyscall, bad pointer", printf("%ld\n", ((long (*)(long))(VSYSCALL + 0x400))(-PAGE)));
    CASE("57-bit address", *(volatile char *)(1ul << 50));
    CASE("sysenter", __asm__ volatile("sysenter"));
    CASE("vmcall", __asm__ volatile("vmcall"));
    CASE("vmmcall", __asm__ volatile("vmmcall"));
    // In the simulator's memory they are followed by whichever file some host asked for next.
    CASE("past the trampolines", char *page = (char *)0x555555554000 - PAGE;
         printf("%d\n", *((volatile char *)MUST(mremap(page, PAGE, 2 * PAGE, MREMAP_MAYMOVE)) + PAGE)));
    // The real kernel reports the address after a `syscall`, which would be the shim's first.
    CASE("just below the shim", __asm__ volatile("jmp *%0" : : "r"(generate(SHIM - 2, "\x0f\x05", 2)), "a"(SYS_getpid)));
}
