// Runs instructions that its file hides from the patcher, and prints what they give. The argument says which.
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

typedef long Code(void);

// Each has a page of its own, and only a computed call reaches it.
#define HIDE(name, code) extern char name[]; asm(".text; .balign 4096; " #name ": " code "; .balign 4096, 0xcc")
#define TABLE ".fill 64, 1, 6;"
#define FUNCTION(code) ".cfi_startproc;" code "; ret; .cfi_endproc"

HIDE(random_in_table, TABLE "rdrand %rax; ret;" TABLE);
HIDE(root_in_table, TABLE "mov $0x40400000, %eax; movd %eax, %xmm0; rsqrtss %xmm0, %xmm0; movd %xmm0, %eax; ret;" TABLE);
HIDE(random_in_operand, FUNCTION(".byte 0x48, 0xb8; rdrand %rax; ret; nop; nop; nop"));
HIDE(seed_in_operand, FUNCTION(".byte 0x48, 0xb8; rdseed %rax; ret; nop; nop; nop"));
HIDE(processor_in_operand, FUNCTION(".byte 0x48, 0xb8; rdpid %rax; ret; nop; nop; nop"));
HIDE(control_in_operand, FUNCTION(".byte 0x48, 0xb8; xor %ecx, %ecx; xgetbv; ret; nop; nop"));
HIDE(identity_in_operand, FUNCTION(".byte 0x48, 0xb8; xor %eax, %eax; push %rbx; cpuid; pop %rbx; ret; nop"));
// These refer to data, so the patcher moves their instructions aside.
#define ANCHORED(code) FUNCTION(code "; ret; lea constant(%rip), %rcx")
HIDE(random_in_moved, ANCHORED("mov $0xc3f0c70f, %eax"));
HIDE(wide_random_in_moved, ANCHORED(".byte 0x48, 0xb8; rdrand %rax; ret; nop; nop; nop"));
HIDE(moved_load, ANCHORED("mov 0xa20f, %eax"));
// Two short ones have the bytes of `xgetbv` between them, and are moved together.
HIDE(moved_pair, ANCHORED("mov $1, %eax; mov %eax, %edx; shl $15, %edx; follower: add %edx, %eax"));
// Its prefix and its escape are in one page, and the rest is in the next.
HIDE(random_across, ".fill 4094, 1, 6; rdrand %rax; ret;" TABLE);

// AMD's processors would cut these addresses to 16 bits, and take the condition from the prefix.
HIDE(short_jump, FUNCTION("mov $1, %eax; .byte 0x66, 0xeb, 0"));
HIDE(short_return, FUNCTION("mov $2, %eax; .byte 0x66, 0xc3"));
HIDE(short_call, FUNCTION("lea 1f(%rip), %rcx; .byte 0x66, 0xff, 0xd1; ret; 1: mov $3, %eax"));
HIDE(repeated_loop, FUNCTION("mov $2, %ecx; xor %eax, %eax; .byte 0xf2, 0xe1, 2; ud2; mov $4, %al"));

static const char constant[4096] __attribute__((aligned(4096))) = "\x48\x0f\xc7\xf0\xc3";

static void show(const char *page, volatile int offset) {
    // It comes back from the kernel in between.
    for (int turn = 0; turn < 2; turn++) printf("%lx ", ((Code *)(page + offset))()), getpid();
}

static void show_fault(int signal, siginfo_t *info, void *context) {
    printf("%p %d", info->si_addr, ((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] == (long)moved_load);
    exit(0);
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    if (!strcmp(way, "tables")) show(random_in_table, 64), show(root_in_table, 64), show(random_across, 4094);
    if (!strcmp(way, "operands")) {
        show(random_in_operand, 2), show(seed_in_operand, 2), show(processor_in_operand, 2);
        show(control_in_operand, 2), show(identity_in_operand, 2), show(random_in_operand, 0);
    }
    if (!strcmp(way, "moved")) show(random_in_moved, 0), show(random_in_moved, 1), show(random_in_moved, 0);
    if (!strcmp(way, "moved-wide")) show(wide_random_in_moved, 0), show(wide_random_in_moved, 2);
    if (!strcmp(way, "moved-pair")) show(moved_pair, 0);
    if (!strcmp(way, "moved-fault")) {
        sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = show_fault, .sa_flags = SA_SIGINFO}, 0);
        show(moved_load, 0);
    }
    if (!strcmp(way, "constant")) mprotect((void *)constant, 4096, PROT_READ | PROT_EXEC), show(constant, 0);
    if (!strcmp(way, "protected")) {
        mprotect(random_in_table, 4096, PROT_READ), mprotect(random_in_table, 4096, PROT_EXEC);
        show(random_in_table, 64);
        char *room = mmap(0, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        show(mremap(random_in_table, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, room), 64);
    }
    if (!strcmp(way, "branches")) show(short_jump, 0), show(short_return, 0), show(short_call, 0), show(repeated_loop, 0);
}
