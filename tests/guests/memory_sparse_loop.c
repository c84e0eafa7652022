// A loop over very many separate pages of a sparse file gives blocks to those pages, and to no others.
#include "files.h"
#include <sys/mman.h>

#define STRIDE (3 * 4096L)
#define PAGES 14000

int main(void) {
    int fd = MUST(memfd_create("file", 0));
    MUST(ftruncate(fd, PAGES * STRIDE));
    volatile char *map = (char *)MUST(mmap(0, PAGES * STRIDE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    // With huge pages on tmpfs, Linux gives more.
    map[0] = 1, NEEDS(status_of(fd).st_blocks == 8);
    for (int round = 0; round < 1000; round++)
        for (long page = 0; page < PAGES; page++) map[page * STRIDE] = 1;
    SHOW(status_of(fd).st_blocks / 8);
    for (long page = 0; page < PAGES; page += 2) map[page * STRIDE + 4096] = 1;
    SHOW(lseek(fd, 5000 * STRIDE, SEEK_HOLE) - 5000 * STRIDE), SHOW(status_of(fd).st_blocks / 8);
    // A store of zeros gives a hole a page, and so does a load.
    for (long page = 1; page < PAGES; page += 2) map[page * STRIDE + 4096] = 0;
    SHOW(status_of(fd).st_blocks / 8);
    for (long page = 0; page < PAGES; page += 2) (void)map[page * STRIDE + 8192];
    SHOW(status_of(fd).st_blocks / 8);
}
