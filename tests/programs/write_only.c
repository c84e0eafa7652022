// Changes /data/file at random, in every way that needs no reading, through as many boots as it is given.
// Each boot first opens its first argument for reading. At the end it prints a hash of its second.
#include "files.h"
#include <time.h>

#define PAGE 4096L
#define START 1798761600

static char bytes[3 * PAGE] __attribute__((aligned(PAGE)));

// Calls may fail, for a bad range or a bad disk.
static void change(int fd, int direct) {
    long size = lseek(fd, 0, SEEK_END), at = random() % (size + PAGE), length = 1 + random() % sizeof bytes;
    long page = at / PAGE * PAGE;
    memset(bytes, 'a' + random() % 26, sizeof bytes);
    switch (random() % 16) {
    case 0: write(fd, bytes, length); break;
    case 1: ftruncate(fd, size + PAGE - length); break;
    case 2: fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, length); break;
    case 3: fallocate(fd, FALLOC_FL_ZERO_RANGE, at, length); break;
    case 4: fallocate(fd, FALLOC_FL_COLLAPSE_RANGE, page, PAGE); break;
    case 5: fallocate(fd, FALLOC_FL_INSERT_RANGE, page, PAGE); break;
    case 6: fallocate(fd, 0, at, length); break;
    case 7: fsync(fd); break;
    case 8: fdatasync(fd), posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED); break;
    case 9: pwrite(direct, bytes, 512, at / 512 * 512); break;
    case 10: if (random() % 16 == 0) ftruncate(fd, 0); break;
    case 11: pwrite(fd, bytes, length, at); break;
    default: pwrite(fd, bytes, 1 + length % 100, at);
    }
}

int main(int argc, char **argv) {
    unsigned seed, hash = 0;
    MUST(syscall(SYS_getrandom, &seed, sizeof seed, 0));
    srandom(seed);
    MUST(open(argv[1], O_RDONLY));
    int fd = MUST(open("/data/file", O_WRONLY)), direct = MUST(open("/data/file", O_WRONLY | O_DIRECT));
    while (time(NULL) < START + 4) change(fd, direct), usleep(100000);
    fd = MUST(open(argv[2], O_RDONLY));
    for (long length; (length = MUST(read(fd, bytes, sizeof bytes)));)
        for (long at = 0; at < length; at++) hash = hash * 31 + bytes[at] + 1;
    printf("%u\n", hash);
}
