// A scattered loop gets blocks for its own pages alone, and leaves room for other files, even after a shift.
#include "files.h"
#include <sys/mman.h>

#define PAGE 4096L
#define STRIDE (128 * PAGE)
#define RUNS 20000

int main(void) {
    int fd = MUST(open("file", O_RDWR | O_CREAT, 0600)), other = MUST(open("other", O_RDWR | O_CREAT, 0600));
    MUST(ftruncate(fd, RUNS * STRIDE));
    char *map = (char *)MUST(mmap(0, RUNS * STRIDE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    for (int round = 0; round < 100; round++)
        for (long run = 0; run < RUNS; run++) ((volatile char *)map)[run * STRIDE] = 1;
    long blocks = status_of(fd).st_blocks;
    MUST(write(other, "a", 1));
    MUST(fallocate(fd, FALLOC_FL_INSERT_RANGE, 0, PAGE));
    SHOW(blocks / 8), SHOW(status_of(fd).st_blocks == blocks);
    MUST(pwrite(other, "b", 1, PAGE));
    long sum = 0;
    for (long run = 0; run < RUNS; run++) sum += map[run * STRIDE + PAGE];
    SHOW(sum);
}
