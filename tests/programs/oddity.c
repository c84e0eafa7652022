// Prints the signal that each odd instruction raises, or 0, and what it leaves behind. The argument says how they are reached.
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

typedef void Code(void *);

// Processors differ in what they make of these. They lie inside operands, so that their page is not translated.
Code short_jump, short_condition, short_return, locked_verw, leave_system, repeated_loop;
#define OPERAND(name, code) ".byte 0x48, 0xb8;" #name ":" code "; .fill " #name " + 8 - ., 1, 0x90\n"
asm(".text; .balign 4096; .cfi_startproc\n"
    OPERAND(short_jump, ".byte 0x66, 0xeb, 0; ret")
    OPERAND(short_condition, "xor %eax, %eax; .byte 0x66, 0x74, 0; ret")
    OPERAND(short_return, ".byte 0x66, 0xc3")
    OPERAND(locked_verw, ".byte 0xf0, 0x0f, 0, 0x2c, 0x24; ret")
    OPERAND(odd_loop, ".byte 0xf2, 0xe1, 2; ud2; ret")
    "ret; .cfi_endproc\n"
    "repeated_loop: mov $2, %ecx; xor %eax, %eax; jmp odd_loop\n"
    "leave_system: .byte 0x0f, 0x35; ret\n");

// These fault on a stack of their own, which ends 4,096 bytes after `stack`.
char *stack;
Code wild_call, cut_popf;
asm("wild_call: mov stack(%rip), %rsp; add $8, %rsp; movabs $1 << 63, %rax; call *%rax\n"
    "cut_popf: mov stack(%rip), %rsp; add $4094, %rsp; stc; popf");

// `xgetbv` takes no such prefix.
Code prefixed_xgetbv;
asm(".balign 4096; prefixed_xgetbv: xor %ecx, %ecx; .byte 0x66, 0x0f, 1, 0xd0; ret");

// A page that ends in two `rsqrtss`, which the patcher takes for operands. The second goes on in the next page.
extern char next_page[];
asm(".balign 4096; .cfi_startproc; .fill 4096 - 10, 1, 0x90\n"
    ".byte 0x48, 0xb8; rsqrtss %xmm0, %xmm0; ret; .byte 0xf3, 0x0f, 0x52; .cfi_endproc\n"
    "next_page: .fill 4096, 1, 0x90");

// The first three begin with a byte that the patcher also writes. The others get that byte, and are copied.
Code own_cli, own_sti, own_invalid, read_time, read_time_last;
asm(".balign 4096\n"
    "own_cli: cli; xor %eax, %eax; ret\n"
    "own_sti: sti; .byte 0xfe, 0xc0; ret\n"
    "own_invalid: .byte 0x1f, 0xd8; ret\n"
    ".balign 4096; .cfi_startproc\n"
    "read_time: rdtsc; nop\n"
    "read_time_last: mov %rdi, %rsi; rdtsc; ret; .cfi_endproc");

// These set the trap flag just before a call that could have a trampoline.
Code step_call, step_before_call, step_after_ss;
#define STEPPED(name, before, after) \
    asm(#name ": .cfi_startproc; mov $39, %eax;" before "; pushf; orb $1, 1(%rsp); popf;" after "; syscall; ret; .cfi_endproc")
STEPPED(step_call, "", "");
STEPPED(step_before_call, "", "mov $39, %eax");
STEPPED(step_after_ss, "mov %ss, %ecx", "mov %ecx, %ss; mov $39, %eax");

// This sets it as it goes to its argument. The jump to the second's trampoline covers both of its instructions.
Code step_by_return, long_then_call, short_then_call;
asm("step_by_return: .cfi_startproc; mov %rsp, %rcx; mov %ss, %eax; push %rax; push %rcx; pushf; orb $1, 1(%rsp);"
    "mov %cs, %eax; push %rax; push %rdi; iretq; .cfi_endproc\n"
    "long_then_call: .cfi_startproc; mov $39, %eax; syscall; ret; .cfi_endproc\n"
    "short_then_call: .cfi_startproc; mov %rdi, %rsi; mov %rdi, %rdx; syscall; ret; .cfi_endproc");

// Each loads from its argument, in an instruction that a trampoline has a copy of.
Code load_first, load_last, load_then_branch, load_then_time;
asm("load_first: .cfi_startproc; mov $39, %eax; mov 256(%rdi), %rsi; syscall; ret; .cfi_endproc\n"
    "load_last: .cfi_startproc; mov $39, %eax; mov (%rdi), %rsi; syscall; ret; .cfi_endproc\n"
    "load_then_branch: .cfi_startproc; mov $39, %eax; cmp (%rdi), %esi; je 1f; jo 1f; syscall; 1: ret; .cfi_endproc\n"
    "load_then_time: .cfi_startproc; mov $39, %eax; mov (%rdi), %rsi; rdtsc; ret; .cfi_endproc");

static Code *loader;

static void mend_pointer(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    printf("%lld:", registers[REG_RIP] - (long)loader);
    registers[REG_RDI] = (long)stack;
}

static sigjmp_buf escape;

static long carry;
static void *fault_address;

static void on_fault(int signal, siginfo_t *info, void *context) {
    carry = ((ucontext_t *)context)->uc_mcontext.gregs[REG_EFL] & 1;
    fault_address = info->si_addr;
    siglongjmp(escape, signal);
}

__attribute__((noinline)) static void try(Code *code, void *argument) {
    int signal = sigsetjmp(escape, 1);
    if (!signal) code(argument);
    printf("%d ", signal);
}

// Its constants put its pages in doubt. The functions above must stay out of the translator's cache.
__attribute__((aligned(4096))) int main(int count, char **arguments) {
    void *page = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0);
    stack = mmap(0, 8192, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mprotect(stack, 4096, PROT_READ | PROT_WRITE);
    static char handlers_stack[1 << 16];
    sigaltstack(&(stack_t){.ss_sp = handlers_stack, .ss_size = sizeof handlers_stack}, 0);
    struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_ONSTACK};
    sigaction(SIGILL, &action, 0);
    sigaction(SIGSEGV, &action, 0);
    if (!strcmp(arguments[1], "xgetbv")) {
        try(prefixed_xgetbv, 0);
        try(memcpy(page, "\x31\xc9\x66\x0f\x01\xd0\xc3", 7), 0);
        try(memcpy(page, "\xb1\x09\x66\x0f\x01\xd0\xc3", 7), 0);
        try(memcpy(page, "\x31\xc9\xf2\x0f\x01\xd0\xc3", 7), 0);
        try(memcpy(page, "\x31\xc9\xf3\x0f\x01\xd0\xc3", 7), 0);
        return 0;
    }
    // The first entry leads to none of these: APX's `mov %eax, %r16d`, its `add` with three operands, and `movrs`.
    if (!strcmp(arguments[1], "newer")) {
        const char *codes[] = {"\xd5\x10\x89\xc0\xc3", "\x62\xf4\x7c\x18\x01\xc0\xc3", "\x0f\x38\x8b\x04\x24\xc3"};
        for (int at = 0; at < 3; at++) strcpy(memset(page, 0xc3, 128) + 64, codes[at]), try(page, 0), try(page + 64, 0);
        return 0;
    }
    if (!strcmp(arguments[1], "long-far-later")) {
        memset(page, 0x2e, 10), ((char *)page)[10] = 0x9a;
        return try(memset(page, 0xc3, 1), 0), try(page + 1, 0), 0;
    }
    if (!strcmp(arguments[1], "loops")) {
        // mov $2, %ecx; a test of it or not; a `loop` with a prefix that skips the `ud2`; ret
        try(memcpy(page, "\xb9\2\0\0\0\x31\xc0\x66\xe2\2\x0f\x0b\xc3", 13), 0);
        try(memcpy(page, "\xb9\2\0\0\0\x31\xc9\x66\xe3\2\x0f\x0b\xc3", 13), 0);
        try(memcpy(page, "\xb9\2\0\0\0\x31\xc0\xf2\xe1\2\x0f\x0b\xc3", 13), 0);
        try(memcpy(page, "\xb9\2\0\0\0\x85\xc9\xf3\xe0\2\x0f\x0b\xc3", 13), 0);
        // mov $1 << 32, %rcx; jecxz
        try(memcpy(page, "\x48\xb9\0\0\0\0\1\0\0\0\x66\x67\xe3\2\x0f\x0b\xc3", 17), 0);
        return 0;
    }
    if (!strcmp(arguments[1], "own-bytes")) {
        try(own_cli, 0), try(own_sti, 0), try(own_invalid, 0);
        try(memcpy(page, "\xfb\xfe\xc0\xc3", 4), 0), try(memcpy(page, "\x1f\xd8\xc3", 3), 0);
        memset(page, 0xc3, 16), try(memcpy(page, read_time, 3), 0);
        memset(page, 0xc3, 16), ((char *)page)[5] = 0xfc, try(memcpy(page, read_time_last, 5), 0);
        return 0;
    }
    if (!strcmp(arguments[1], "own-or-copied")) return try(memcpy(page, "\xfa\x31\xf6\xc3", 4), 0), 0;
    if (!strcmp(arguments[1], "step-call")) return try(step_call, 0), 0;
    if (!strcmp(arguments[1], "step-into-patch")) return try(step_by_return, short_then_call), 0;
    if (!strcmp(arguments[1], "step-before-call")) {
        sigaction(SIGTRAP, &action, 0);
        try(step_before_call, 0), printf("%ld ", (char *)fault_address - (char *)step_before_call);
        try(step_after_ss, 0), printf("%ld ", (char *)fault_address - (char *)step_after_ss);
        try(step_by_return, long_then_call), printf("%ld ", (char *)fault_address - (char *)long_then_call);
        return 0;
    }
    if (!strcmp(arguments[1], "displaced")) {
        sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = mend_pointer, .sa_flags = SA_SIGINFO}, 0);
        Code *loaders[] = {load_first, load_last, load_then_branch, load_then_time};
        for (int at = 0; at < 4; at++) try(loader = loaders[at], 0);
        return 0;
    }
    if (!strcmp(arguments[1], "long")) {
        // An invalid opcode, a `nop` of three bytes and a `mov` of ten, each just short enough and then too long.
        const char *codes[] = {"\6", "\x0f\x1f\xc0\xc3", "\x48\xb8\1\1\1\1\1\1\1\1\xc3"};
        for (int at = 0; at < 6; at++) {
            int prefixes = (int[]){14, 12, 5}[at / 2] + at % 2;
            strcpy(memset(page, 0x2e, prefixes) + prefixes, codes[at / 2]), try(page, 0);
        }
        return 0;
    }
    // A direct far `call`, which is invalid. Were it not, it would be too long.
    if (!strcmp(arguments[1], "long-far")) return memset(page, 0x2e, 9), ((char *)page)[9] = 0x9a, try(page, 0), 0;
    char *pair = mmap(0, 8192, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (!strcmp(arguments[1], "faults")) {
        // mov %rdi, -8(%rsp); call *-8(%rsp); pop %rax; ret
        try(memcpy(page, "\x48\x89\x7c\x24\xf8\xff\x54\x24\xf8\x58\xc3", 11), (void *)(1ul << 63));
        // A jump that lacks two bytes, unless its prefix is heeded.
        mprotect(pair + 4096, 4096, PROT_READ);
        try(memcpy(pair + 4092, "\x66\xe9\0\0", 4), 0);
        printf("%d", fault_address == pair + 4096);
        return 0;
    }
    // pushf; orb $1, 1(%rsp); popf; and then the instruction; ret
    if (!strcmp(arguments[1], "step-rdtsc")) return try(memcpy(page, "\x9c\x80\x4c\x24\1\1\x9d\x0f\x31\xc3", 10), 0), 0;
    if (!strcmp(arguments[1], "step-rdtsc-after-ss"))
        return try(memcpy(page, "\x8c\xd1\x9c\x80\x4c\x24\1\1\x9d\x8e\xd1\x0f\x31\xc3", 14), 0), 0;
    if (!strcmp(arguments[1], "step-syscall"))
        return try(memcpy(page, "\xb8\x27\0\0\0\x9c\x80\x4c\x24\1\1\x9d\x0f\5\xc3", 15), 0), 0;
    if (!strcmp(arguments[1], "call")) {
        if (fork() == 0) syscall(atoi(arguments[2]));
        return wait(0), 0;
    }
    if (!strcmp(arguments[1], "overwrite-shared"))
        mmap(pair, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    if (!strcmp(arguments[1], "overwrite-across") || !strcmp(arguments[1], "overwrite-shared")) {
        // mov $0xc3, %al; mov $5000, %ecx; rep stosb; which goes on into a page that has run too
        try(memcpy(pair + 4096, "\x90\xc3", 2), 0);
        try(memcpy(pair, "\xb0\xc3\xb9\x88\x13\0\0\xf3\xaa", 9), pair);
        printf("%hhx", pair[4999]);
        return 0;
    }
    // With `--disturb`, the entry that follows a long stay in generated code is often stepped.
    // mov $400000, %ecx; 1: dec %ecx; jnz 1b; mov $39, %eax; syscall; and then the odd one
    Code *later = memcpy(page, "\xb9\x80\x1a\6\0\xff\xc9\x75\xfc\xb8\x27\0\0\0\x0f\5", 16);
    if (!strcmp(arguments[1], "vmgexit")) {
        memcpy(page + 16, "\xf3\x0f\1\xd9\xc3", 5);
        for (int turn = 0; turn < 200; turn++) try(later, 0);
        return 0;
    }
    if (!strcmp(arguments[1], "overwrite")) {
        // mov $0x90, %al; mov $4, %ecx; rep stosb; ud2; ret. It writes `nop` over itself and the `ud2`.
        for (int turn = 0; turn < 200; turn++) memcpy(page + 16, "\xb0\x90\xb9\4\0\0\0\xf3\xaa\x0f\x0b\xc3", 12), try(later, page + 23);
        return 0;
    }
    if (!strcmp(arguments[1], "overwrite-alias") || !strcmp(arguments[1], "overwrite-alias-down")) {
        // The same through a second mapping, and from the other end with `std` and `cld` around it.
        int file = memfd_create("code", 0), is_down = !!strstr(arguments[1], "down");
        ftruncate(file, 8192);
        char *data = (char *)mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) + 4096;
        Code *code = mmap(0, 4096, PROT_READ | PROT_EXEC, MAP_SHARED, file, 4096);
        memcpy(data, page, 16);
        for (int turn = 0; turn < 200; turn++) {
            memcpy(data + 16, "\x90\xb0\x90\xb9\4\0\0\0\xf3\xaa\x0f\x0b\xfc\xc3", 14);
            if (is_down) data[16] = 0xfd, data[20] = 6;
            try(code, data + (is_down ? 27 : 24));
            if (data[is_down ? 22 : 27] != (char)0x90) return 1;
        }
        return 0;
    }
    if (!strcmp(arguments[1], "far")) {
        // push $0x23; lea 1f(%rip), %rax; push %rax; lretq; 1: ret
        memcpy(page + 16, "\x6a\x23\x48\x8d\5\3\0\0\0\x50\x48\xcb\xc3", 13);
        later(0);
    }
    if (!strcmp(arguments[1], "edge")) {
        char *next = mmap(next_page, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
        memcpy(next, "\xc0\xc3", 2);
        float (*within)(float) = (void *)(next - 8), (*across)(float) = (void *)(next - 3);
        float (*through)(void *, float) = memcpy(page, "\xff\xe7", 2);
        float direct = within(3);
        printf("same %d, across %a", through(within, 3) == direct, across(3));
        return 0;
    }
    Code *odd[] = {short_jump, short_condition, short_return, locked_verw, leave_system, repeated_loop, wild_call, cut_popf};
    Code *jump_to_argument = memcpy(page, "\xff\xe7", 2);
    for (int at = 0; at < 8; at++) try(strcmp(arguments[1], "direct") ? jump_to_argument : odd[at], odd[at]);
    printf("pushed %d, carry %ld", *(long *)stack != 0, carry);
}
