// A thread spins on a flag in generated code, with an instruction that is emulated there. Another sets the flag after a sleep.
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static volatile int flag;

static void *set_later(void *unused) {
    usleep(10000);
    flag = 1;
    return unused;
}

int main(int count, char **arguments) {
    const char *middle = !strcmp(arguments[1], "rcpps") ? "\x0f\x53\xc1\x90\x90\x90" // rcpps %xmm1, %xmm0
        : !strcmp(arguments[1], "fsin")                 ? "\xd9\xe8\xd9\xfe\xdd\xd8" // fld1; fsin; fstp %st(0)
                                                        : "\x31\xc9\x0f\x01\xd0\x90"; // xor %ecx, %ecx; xgetbv
    char *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(code, middle, 6);
    memcpy(code + 6, "\x83\x3f\x00\x74\xf5\xc3", 6); // cmpl $0, (%rdi); je to the start; ret
    pthread_t thread;
    pthread_create(&thread, 0, set_later, 0);
    ((void (*)(volatile int *))code)(&flag);
    puts("saw the flag");
}
