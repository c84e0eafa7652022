// Discarded pages of a private mapping show their file again, also where that is the program itself.
#include "guest.h"

#include <fcntl.h>
#include <sys/mman.h>

static volatile char data[3][4096] __attribute__((aligned(4096))) = {{1}, {2}, {3}};

int main(void) {
    data[0][0] = data[1][0] = data[2][0] = 9;
    MUST(madvise((char *)data[1], 4096, MADV_DONTNEED));
    printf("%d %d %d\n", data[0][0], data[1][0], data[2][0]);
    data[1][0] = 8;
    MUST(mprotect((char *)data[2], 4096, PROT_READ));
    MUST(madvise((char *)data[2], 4096, MADV_DONTNEED));
    printf("%d %d %d\n", data[0][0], data[1][0], data[2][0]);
    int program = open("/proc/self/exe", O_RDONLY);
    SHOW(read(program, (char *)data[2], 1));

    char *header = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, program, 0), later[64];
    header[1] = 'x';
    header = mremap(header, 4096, 8192, MREMAP_MAYMOVE);
    SHOW(pread(program, later, sizeof later, 4096));
    printf("%.3s %d\n", header + 1, !memcmp(header + 4096, later, sizeof later));
    MUST(madvise(header, 8192, MADV_DONTNEED));
    printf("%.3s\n", header + 1);
}
