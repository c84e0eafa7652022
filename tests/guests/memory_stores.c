// Stores through a shared mapping give a file blocks and move its times. Refused mappings cost nothing.
#include "files.h"
#include <sys/mman.h>

#define PAGE 4096L
#define MIB (1L << 20)

// Whether `mtime` has moved since the last look. Linux's file times are a tick coarse.
static int has_moved(void) {
    static struct timespec last;
    struct timespec now = status("file").st_mtim;
    int moved = memcmp(&now, &last, sizeof now) != 0;
    last = now;
    usleep(30000);
    return moved;
}

int main(void) {
    int fd = MUST(open("file", O_RDWR | O_CREAT, 0600));
    MUST(ftruncate(fd, 256 * MIB));
    char *map = (char *)MUST(mmap(0, 256 * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    has_moved();
    SHOW(has_moved());

    map[64 * MIB] = 1;
    MUST(msync(map, 256 * MIB, MS_SYNC));
    SHOW(has_moved());
    SHOW(has_moved());
    SHOW(status("file").st_blocks > 0 && status("file").st_blocks * 512 < 32 * MIB);
    SHOW(lseek(fd, 0, SEEK_HOLE));

    // No sync comes before these.
    map[128 * MIB] = 1;
    SHOW(lseek(fd, 128 * MIB, SEEK_DATA) == 128 * MIB);
    SHOW(lseek(fd, 128 * MIB, SEEK_HOLE) < 160 * MIB);
    SHOW(has_moved());

    // A time that is set afterwards stays, whether a store or a call made the change.
    map[192 * MIB] = 1;
    MUST(pwrite(fd, "x", 1, 192 * MIB + 1));
    MUST(futimens(fd, (struct timespec[]){{5, 0}, {5, 0}}));
    MUST(munmap(map, 256 * MIB));
    MUST(close(fd));
    SHOW(status("file").st_mtime);

    // A sync moves the time only after a store, however much the file holds.
    fd = MUST(open("file", O_RDWR | O_TRUNC)), MUST(ftruncate(fd, 4 * MIB));
    map = memset((char *)MUST(mmap(0, 4 * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)), 1, 4 * MIB);
    MUST(msync(map, 4 * MIB, MS_SYNC)), has_moved();
    MUST(msync(map, 4 * MIB, MS_SYNC)), SHOW(has_moved());

    int refused = 0;
    for (int round = 0; round < 33000; round++)
        refused += mmap(0, 1L << 47, PROT_NONE, MAP_SHARED | MAP_ANONYMOUS, -1, 0) == MAP_FAILED;
    SHOW(refused);
}
