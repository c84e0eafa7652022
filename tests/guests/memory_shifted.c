// When a range of a file is collapsed or inserted, private mappings lose their changes from there on.
#include "files.h"
#include <sys/mman.h>

#define PAGE 4096L

int main(void) {
    int fd = MUST(open("file", O_RDWR | O_CREAT, 0600));
    for (int page = 0; page < 4; page++) MUST(pwrite(fd, "abcd" + page, 1, page * PAGE));
    char *map = (char *)MUST(mmap(0, 3 * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0));
    for (int mode = FALLOC_FL_COLLAPSE_RANGE; mode <= FALLOC_FL_INSERT_RANGE; mode *= 4) {
        map[0] = map[PAGE] = map[2 * PAGE] = 'p';
        NEEDS(fallocate(fd, mode, PAGE, PAGE) == 0);
        printf("%c%c%c\n", map[0], map[PAGE] ?: '0', map[2 * PAGE]);
    }
}
