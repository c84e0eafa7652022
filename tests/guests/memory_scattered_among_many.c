// Scattered stores leave room for a process's own mappings, whichever come first.
#include "guest.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { PAGE = 4096, OWN = 45000, RUNS = 12000, MORE_RUNS = 14000, RW = PROT_READ | PROT_WRITE };

int main(void) {
    int fd = MUST(open("file", O_RDWR | O_CREAT, 0600));
    MUST(ftruncate(fd, 2L * MORE_RUNS * PAGE));
    volatile char *map = (char *)MUST(mmap(0, 2L * MORE_RUNS * PAGE, RW, MAP_SHARED, fd, 0));
    for (long run = 0; run < RUNS; run++) map[2 * run * PAGE] = 1;
    char *own = (char *)MUST(mmap(0, (long)OWN * PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (long page = 0; page < OWN; page += 2) MUST(mprotect(own + page * PAGE, PAGE, RW));
    for (int round = 0; round < 100; round++)
        for (long run = 0; run < MORE_RUNS; run++) map[2 * run * PAGE]++;
    long sum = 0;
    for (long run = 0; run < MORE_RUNS; run++) sum += map[2 * run * PAGE];
    SHOW(sum);
}
