// Uses code that the patcher would like to change. It exits with 0 if that code does what it says.
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

// The shift and the addition have the bytes of `xgetbv` between them.
unsigned mix(unsigned);
extern char mix_end[];
__asm__(".text; .type mix, @function; mix: .cfi_startproc; mov %edi, %eax; mov %edi, %edx; shl $15, %edx; add %edx, %eax; ret;"
        ".cfi_endproc; mix_end: .size mix, . - mix");

static int run_copy(void) {
    void *copy = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(copy, mix, mix_end - (char *)mix);
    return ((unsigned (*)(unsigned))copy)(3) != mix(3);
}

static void *keep_rax(void *own) {
    for (int round = 0; round < 3000000; round++) {
        void *kept = own;
        __asm__ volatile("lock orq $0, (%%rsp)" : "+a"(kept)::"memory", "cc");
        if (kept != own) exit(1);
    }
    return 0;
}

static void *idle(void *unused) { return pause(), unused; }

// Code that has been writable is left as it is when its host comes to be counted. It must not lead to a trampoline, where threads share a word.
static int pass_fences(void) {
    pthread_t thread;
    void *page = (void *)((long)keep_rax & -4096);
    mprotect(page, 4096, PROT_READ | PROT_WRITE | PROT_EXEC), mprotect(page, 4096, PROT_READ | PROT_EXEC);
    pthread_create(&thread, 0, idle, 0);
    long rounds = 195000000;
    __asm__ volatile("1: .rept 126; nop; .endr; dec %0; jnz 1b" : "+r"(rounds));
    pthread_create(&thread, 0, keep_rax, "other");
    keep_rax("main");
    return pthread_join(thread, 0);
}

int main(int count, char **arguments) { return strcmp(arguments[1], "copy") ? pass_fences() : run_copy(); }
