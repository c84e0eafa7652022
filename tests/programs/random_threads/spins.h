// Loops with no call in them: cycles that must be parked at the same point whenever the watchdog
// looks, and computations that resemble cycles and must never be parked.
#pragma once

#include "common.h"

// Repeats `body` until the epoch has moved on. The counter goes round in a few turns, so that some
// states of the cycle differ in a general register. `body` may use rax, rcx, rsi, rdi and `scratch`.
#define SPIN(name, before, body, after) \
    static void name(void) { \
        uint64_t scratch[8] = {1, 2, 3}, turn = 0; \
        __asm__ volatile(before "\n1:" body "\n inc %[turn]; and %[mask], %[turn]; cmp %[epoch], %[old]; je 1b\n" after \
                         : [turn] "+&r"(turn) \
                         : [epoch] "m"(shared->epoch), [old] "r"((int)shared->epoch), [scratch] "r"(scratch), \
                           [mask] "r"((1L << draw(2)) * 2 - 1) \
                         : "rax", "rcx", "rdx", "rsi", "rdi", "xmm0", "xmm1", "xmm2", "memory"); \
        see(turn), see_bytes(scratch, sizeof scratch); \
    }

SPIN(spin_plainly, "", "", "")
SPIN(spin_with_pause, "", "pause", "")
SPIN(spin_with_mfence, "", "mfence", "")
SPIN(spin_through_memory, "", "notq (%[scratch]); lock xorq $5, 8(%[scratch])", "")
SPIN(spin_through_a_string, "", "mov %[scratch], %%rsi; lea 32(%%rsi), %%rdi; mov $3, %%ecx; rep movsb", "")
SPIN(spin_backwards, "std", "lea 8(%[scratch]), %%rdi; mov %[turn], %%rax; stosb", "cld")
SPIN(spin_through_a_call, "sub $128, %%rsp", "call 2f; jmp 3f; 2: ret; 3:", "add $128, %%rsp")
SPIN(spin_through_a_vector, "vmovdqu (%[scratch]), %%ymm0", "vpermq $0x4e, %%ymm0, %%ymm0", "vmovdqu %%ymm0, (%[scratch]); vzeroupper")
SPIN(spin_through_x87, "fld1", "fchs", "fstpl (%[scratch])")
// The base's cycle is longer than the counter's, and shows in a register for only a part of each turn.
SPIN(spin_through_gs, "xor %%eax, %%eax; wrgsbase %%rax",
     "rdgsbase %%rax; inc %%eax; and $7, %%eax; wrgsbase %%rax; xor %%eax, %%eax; pause", "rdgsbase %%rax; mov %%rax, (%[scratch])")
SPIN(spin_through_a_comparison, "", "mov %[scratch], %%rsi; lea 24(%%rsi), %%rdi; mov $12, %%ecx; repne cmpsb", "")
SPIN(spin_through_a_gather, "vpxor %%xmm2, %%xmm2, %%xmm2",
     "vpcmpeqd %%ymm1, %%ymm1, %%ymm1; vpgatherqq %%ymm1, (%[scratch], %%ymm2), %%ymm0", "vzeroupper")
SPIN(spin_checking_alignment, "sub $128, %%rsp; pushf; btsq $18, (%%rsp); popf", "pause", "pushf; btrq $18, (%%rsp); popf; add $128, %%rsp")
// The patcher may move the end of this loop into the trampoline for `rdtsc`.
SPIN(spin_up_to_a_patch, "", "pause", "rdtsc")
// It counts, and ends only because fences are counted too.
SPIN(count_past_a_fence, "", "incq (%[scratch]); lock orq $0, (%%rsp)", "")

static void spin_counting(void) {
    if (!is_counted) return count_past_a_fence();
    long turns = 0;
    for (int old = shared->epoch; shared->epoch == old;) turns++;
    see(turns);
}

static void spin_taking_a_lock(void) {
    for (int old = shared->epoch; shared->epoch == old;)
        if (!atomic_exchange(&shared->lock, 1)) shared->lock = 0;
}

static void spin_in_generated_code(void) {
    static const uint8_t loop[] = {0xf3, 0x90, 0x39, 0x37, 0x74, 0xfa, 0xc3}; // 1: pause; cmp %esi, (%rdi); je 1b; ret
    void *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    ((void (*)(atomic_int *, int))memcpy(code, loop, sizeof loop))(&shared->epoch, shared->epoch);
    munmap(code, 4096);
}

// Each try of a parked thread takes milliseconds of real time, so a host has only a few spins.
static void spin(void) {
    static void (*const spins[])(void) = {
        spin_plainly, spin_with_pause, spin_with_mfence, spin_through_memory, spin_through_a_string,
        spin_backwards, spin_through_a_call, spin_through_a_vector, spin_through_x87, spin_through_gs,
        spin_counting, spin_taking_a_lock, spin_in_generated_code, spin_through_a_comparison,
        spin_through_a_gather, spin_checking_alignment, spin_up_to_a_patch,
    };
    if (shared->spins_left-- > 0) ANY(spins)();
}

// `count` adds 1 to a number that is kept outside the general registers, and leaves it in rax. So for
// a part of each turn, the general registers are the same as in the last.
#define COMPUTATION(name, before, count, after) \
    static void name(void) { \
        uint64_t scratch = 0; \
        __asm__ volatile(before "\n1:" count "\n cmp %[turns], %%rax; mov $0, %%eax; jae 2f; xor %%eax, %%eax; pause; jmp 1b; 2:\n" after \
                         : [scratch] "+m"(scratch) \
                         : [turns] "r"(draw(3000)) \
                         : "rax", "rcx", "xmm0", "xmm1", "xmm2"); \
    }

COMPUTATION(count_in_memory, "", "incq %[scratch]; mov %[scratch], %%rax", "")
COMPUTATION(count_in_xmm, "pxor %%xmm0, %%xmm0; pcmpeqd %%xmm1, %%xmm1", "psubq %%xmm1, %%xmm0; movq %%xmm0, %%rax", "")
COMPUTATION(count_in_ymm, "vpxor %%ymm0, %%ymm0, %%ymm0; vpcmpeqd %%ymm1, %%ymm1, %%ymm1; vperm2i128 $8, %%ymm1, %%ymm1, %%ymm1",
            "vpsubq %%ymm1, %%ymm0, %%ymm0; vextracti128 $1, %%ymm0, %%xmm2; vmovq %%xmm2, %%rax; vpxor %%xmm2, %%xmm2, %%xmm2", "vzeroupper")
COMPUTATION(count_in_x87, "fldz", "fld1; faddp; fistl %[scratch]; mov %[scratch], %%rax; movq $0, %[scratch]", "fstp %%st")
COMPUTATION(count_in_gs, "xor %%eax, %%eax; wrgsbase %%rax", "rdgsbase %%rax; inc %%rax; wrgsbase %%rax", "")
// A signal handler that interrupts the count finds its thread-local variables in here. Counting up from
// the thread's own base would have it write over libc's.
__attribute__((used)) static char decoy[8192];
COMPUTATION(count_in_fs, "rdfsbase %%rcx; movq %%rcx, %%xmm0; lea decoy+4096(%%rip), %%rcx; wrfsbase %%rcx",
            "rdfsbase %%rax; inc %%rax; wrfsbase %%rax; sub %%rcx, %%rax", "movq %%xmm0, %%rcx; wrfsbase %%rcx")
COMPUTATION(count_in_an_opmask, "kxorw %%k1, %%k1, %%k1", "kmovw %%k1, %%eax; inc %%eax; kmovw %%eax, %%k1", "")

static void compute(void) {
    static void (*const computations[])(void) = {
        count_in_memory, count_in_xmm, count_in_ymm, count_in_x87, count_in_gs, count_in_fs, count_in_an_opmask,
    };
    void (*computation)(void) = computations[draw(COUNT(computations) - !has_avx512)];
    computation();
    // Where a handler wrote tells at which count it interrupted.
    if (computation == count_in_fs) see_bytes(decoy, sizeof decoy);
}
