// Every page that is stored into gets a block, whatever the bytes and however many runs of them there are.
#include "files.h"
#include <sys/mman.h>

#define PAGE 4096L
#define PAGES 28000

int main(void) {
    int fd = MUST(open("file", O_RDWR | O_CREAT, 0600));
    MUST(ftruncate(fd, 2 * PAGES * PAGE));
    volatile char *map = (char *)MUST(mmap(0, 2 * PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    // It would take minutes if every store of the later rounds faulted.
    for (int rounds = 1; rounds <= 1000; rounds *= 1000) {
        for (int round = 0; round < rounds; round++)
            for (long page = 0; page < PAGES; page += 2) map[page * PAGE] = 0;
        long holes = 0;
        for (long page = 0; page < PAGES; page += 2) holes += lseek(fd, page * PAGE, SEEK_DATA) != page * PAGE;
        SHOW(holes), SHOW(status_of(fd).st_blocks >= PAGES / 2 * 8), SHOW(status_of(fd).st_blocks < 2 * PAGES * 8);
    }
    MUST(ftruncate(fd, 0)), SHOW(status_of(fd).st_blocks);
}
