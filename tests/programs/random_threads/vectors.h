// Fills vector registers, lets ticks, other threads and signal handlers come, and looks at them again.
#pragma once

#include "common.h"

#define LOW "0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15"
#define ALL LOW ", 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31"
#define LOAD(move, kind, numbers, at) ".irp n, " numbers "\n" move " " at " + 64 * \\n(%[before]), %%" kind "\\n\n.endr\n"
#define STORE(move, kind, numbers, at) ".irp n, " numbers "\n" move " %%" kind "\\n, " at " + 64 * \\n(%[after])\n.endr\n"

// A place of 64 bytes for each of 32 vector registers and 8 opmasks.
typedef uint64_t Places[40][8];

// Between `load` and `store`, computes for a while and makes a call.
#define HOLD(name, load, store) \
    static void name(Places before, Places after, long call, long first, long second) { \
        long turns = 1 + draw(1000); \
        __asm__ volatile(load "1: pause; dec %[turns]; jnz 1b; syscall\n" store "vzeroupper" \
                         : "+a"(call), [turns] "+&r"(turns) \
                         : [before] "r"(before), [after] "r"(after), "D"(first), "S"(second) \
                         : "rcx", "r11", "memory", "xmm0", "xmm1", "xmm2", "xmm3", "xmm4", "xmm5", "xmm6", "xmm7", \
                           "xmm8", "xmm9", "xmm10", "xmm11", "xmm12", "xmm13", "xmm14", "xmm15"); \
    }

HOLD(hold_xmm, LOAD("vmovdqu", "xmm", LOW, "0"), STORE("vmovdqu", "xmm", LOW, "0"))
HOLD(hold_ymm, LOAD("vmovdqu", "ymm", LOW, "0"), STORE("vmovdqu", "ymm", LOW, "0"))
HOLD(hold_mmx, LOAD("movq", "mm", "0, 3, 7", "0"), STORE("movq", "mm", "0, 3, 7", "0") "emms\n")
HOLD(hold_zmm, LOAD("vmovdqu64", "zmm", ALL, "0") LOAD("kmovw", "k", "1, 7", "2048"),
     STORE("vmovdqu64", "zmm", ALL, "0") STORE("kmovw", "k", "1, 7", "2048"))

static void hold_vectors(void) {
    static void (*const holds[])(Places, Places, long, long, long) = {hold_xmm, hold_ymm, hold_mmx, hold_zmm};
    Places before, after;
    // Quarters that are zero in every register make a component count as unused.
    long quarters = draw(16);
    for (size_t place = 0; place < COUNT(before); place++)
        for (int word = 0; word < 8; word++) before[place][word] = quarters >> word / 2 & 1 ? draw(-1) : 0;
    memcpy(after, before, sizeof after);
    struct timespec nap = draw_span(16);
    long calls[][3] = {{SYS_sched_yield}, {SYS_nanosleep, (long)&nap}, {SYS_tkill, gettid(), SIGUSR1}};
    long *call = ANY(calls);
    holds[draw(COUNT(holds) - !has_avx512)](before, after, call[0], call[1], call[2]);
    require(!memcmp(before, after, sizeof after), "a vector register has changed");
    see_bytes(after, sizeof after);
}

// `xsave` says which components count as in use, which a real signal changes.
static void save_vectors(void) {
    _Alignas(64) char area[1024] = {0};
    if (draw(2)) __asm__ volatile("xsave %0; xrstor %0" : "+m"(area) : "a"(draw(8)), "d"(0));
    else __asm__ volatile("fxsave %0" : "+m"(area));
    see_bytes(area, sizeof area);
}

static void change_rounding(void) {
    __asm__ volatile("ldmxcsr %0; fldcw %1" : : "m"((uint32_t){0x1f80 | draw(4) << 13}), "m"((uint16_t){0x37f | draw(4) << 10}));
    volatile double third = 1 + draw(9);
    third /= 3;
    see_bytes((void *)&third, sizeof third);
}

// For a signal handler, whose registers are its own.
static void spoil_vectors(void) {
    __asm__ volatile("vpcmpeqd %%ymm3, %%ymm3, %%ymm3; pcmpeqd %%mm3, %%mm3" ::: "xmm3");
    if (has_avx512) __asm__ volatile("vpternlogd $0xff, %%zmm20, %%zmm20, %%zmm20; kxnorw %%k1, %%k1, %%k1" :);
}
