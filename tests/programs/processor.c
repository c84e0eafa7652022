// Prints what would tell one real processor from another.
#include <cpuid.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>

static unsigned char area[4096] __attribute__((aligned(64)));

// As a dynamic linker saves the vector registers, all of them zero. Returns the mask of MXCSR,
// and above it the components that are marked as in use.
uint64_t save_for_binding(void);
__asm__(".text; save_for_binding: .cfi_startproc; push %rbx; mov %rsp, %rbx; sub $4096, %rsp;"
        "and $-64, %rsp; movq $1, 512(%rsp); vzeroall; mov $0xee, %eax; xor %edx, %edx;"
        "xsave (%rsp); mov 512(%rsp), %rax; shl $32, %rax; mov 28(%rsp), %ecx; or %rcx, %rax;"
        "mov %rbx, %rsp; pop %rbx; ret; .cfi_endproc");

static void on_illegal(int signal) {
    puts("no protection keys");
    exit(0);
}

int main(void) {
    unsigned a, b, c, d, brand[13] = {0};
    for (unsigned i = 0; i < 3; i++)
        __cpuid(0x80000002 + i, brand[4 * i], brand[4 * i + 1], brand[4 * i + 2], brand[4 * i + 3]);
    puts((char *)brand);
    __cpuid(1, a, b, c, d);
    printf("leaf 1: %08x %08x %08x %08x\n", a, b, c, d);
    __cpuid_count(7, 0, a, b, c, d);
    printf("leaf 7: %08x %08x %08x %08x\n", a, b, c, d);
    __asm__ volatile("xgetbv" : "=a"(a), "=d"(d) : "c"(0));
    printf("xcr0: %x, hwcap2: %lx\n", a, getauxval(AT_HWCAP2));

    uint64_t processor = 9, table[2] = {0};
    __builtin_ia32_rdtscp(&c);
    __asm__ volatile("rdpid %0" : "=r"(processor));
    __asm__ volatile("lsl %1, %0" : "=r"(a) : "r"(0x7b) : "cc");
    __asm__ volatile("sgdt %0" : "+m"(table));
    printf("processor: %u %lu %u, table: %lx\n", c, processor, a, table[0]);

    memset(area, 0xaa, sizeof area);
    memset(area + 512, 0, 64);
    __asm__ volatile("xsave %0" : "+m"(area) : "a"(-1), "d"(-1));
    size_t written = sizeof area;
    while (area[written - 1] == 0xaa) written--;
    printf("xsave: %zu bytes, in use %x, mask %x\n", written, area[512], *(unsigned *)(area + 28));
    printf("for binding: %lx\n", save_for_binding());

    uint64_t random, seed;
    __asm__ volatile("rdrand %0; rdseed %1" : "=r"(random), "=r"(seed) : : "cc");
    fprintf(stderr, "%lx %lx\n", random, seed);

    signal(SIGILL, on_illegal);
    __asm__ volatile("rdpkru" : "=a"(a), "=d"(d) : "c"(0));
}
