// Maps its own file as data, makes that executable, and runs `xgetbv` there, which no machine can
// trap. The simulated processor answers 7, and `rdrand` must follow the seed.
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

#define BYTES 16384

extern char __executable_start;

static int probe(long *random) {
    int components;
    asm volatile("rdrand %1; xgetbv" : "=a"(components), "=&r"(*random) : "c"(0) : "rdx", "cc");
    return components;
}

int main(int count, char **words) {
    char *copy = mmap(NULL, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE, open(words[0], O_RDONLY), 0);
    char *code = copy + ((char *)probe - &__executable_start);
    int (*function)(long *) = (void *)code;
    long random[3];

    mprotect(copy, BYTES, PROT_READ | PROT_EXEC);
    printf("%d ", function(&random[0]));
    madvise(copy, BYTES, MADV_DONTNEED);
    printf("%d ", function(&random[1]));
    mprotect(copy, BYTES, PROT_NONE);
    mprotect(copy, BYTES, PROT_READ | PROT_WRITE | PROT_EXEC);
    printf("%d ", function(&random[2]));

    // The program's own changes stand: these are no-ops, `mov eax, 42` and `ret`.
    memset(code, 0x90, 32);
    memcpy(code + 32, "\xb8\x2a\0\0\0\xc3", 6);
    mprotect(copy, BYTES, PROT_READ | PROT_EXEC);
    printf("%d\n", function(NULL));
    fprintf(stderr, "%lx %lx %lx\n", random[0], random[1], random[2]);
}
