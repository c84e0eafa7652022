// Writes more than fits in memory, and checks every byte. The first argument says how:
//   same|own PATH MIB     appends and syncs. Under `own`, each host has other bytes. A restart checks what is left, and goes on.
//   mapped|grown PATH MIB stores through a mapping of a file that has its size at once, or that grows under the mapping.
//   mixed PATH STEPS      changes a file in every way at random, beside a copy in memory.
#include <assert.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MIB = 1 << 20, PAGE = 4096, MOST = 10 * MIB };
static uint64_t salt, piece[MIB / 8], found[MIB / 8];

static void fill(uint64_t number, size_t bytes) {
    uint64_t x = salt + number * 0x9e3779b97f4a7c15;
    for (size_t i = 0; i < (bytes + 7) / 8; i++) piece[i] = x = (x ^ x >> 29) * 6364136223846793005 + 1;
}

static void check(int fd, off_t count) {
    for (off_t n = 0; n < count; n++) {
        fill(n, MIB);
        assert(pread(fd, found, MIB, n * MIB) == MIB && !memcmp(found, piece, MIB));
        usleep(100);
    }
}

static void append(int fd, off_t count) {
    off_t left = lseek(fd, 0, SEEK_END) / MIB;
    check(fd, left);
    printf("found %ld\n", left), fflush(stdout);
    for (off_t n = left; n < count; n++, usleep(10000)) {
        fill(n, MIB);
        assert(pwrite(fd, piece, MIB, n * MIB) == MIB && !fsync(fd));
    }
    check(fd, count);
}

static void store(int fd, off_t count, int grows) {
    int done[2], status;
    assert(!pipe(done) && (grows || !ftruncate(fd, count * MIB)));
    char *map = mmap(0, count * MIB, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (!fork()) {
        assert(read(done[0], found, 1) == 1);
        for (off_t n = 0; n < count; n++, usleep(100)) fill(n, MIB), assert(!memcmp(map + n * MIB, piece, MIB));
        _exit(0);
    }
    for (off_t n = 0; n < count; n++, usleep(10000)) {
        assert(!grows || !ftruncate(fd, (n + 1) * MIB));
        fill(n, MIB), memcpy(map + n * MIB, piece, MIB);
    }
    assert(write(done[1], "", 1) == 1 && wait(&status) > 0 && !status);
    check(fd, count);
}

static void mix(int fd, int steps) {
    static char model[MOST + MIB];
    char *shared = 0, *private = 0;
    off_t size = 0;
    int lent[2];
    assert(!pipe(lent));
    for (int step = 0; step < steps; step++, usleep(20000)) {
        off_t at = random() % MOST, bytes = 1 + random() % (1 << random() % 19);
        off_t inside = at >= size ? 0 : bytes < size - at ? bytes : size - at;
        fill(step % 7, bytes);
        switch (random() % 16) {
        case 0 ... 4:
            assert(pwrite(fd, piece, bytes, at) == bytes);
            memcpy(model + at, piece, bytes);
            if (at + bytes > size) size = at + bytes;
            break;
        case 5:
            assert(!fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, bytes));
            memset(model + at, 0, bytes);
            break;
        case 6:
            if (at < PAGE || random() % 4) break;
            assert(!ftruncate(fd, size = at));
            memset(model + at, 0, sizeof model - at);
            break;
        case 7:
            // A file that has been mapped is spilled in another way, so that comes late.
            if (step < steps / 2) break;
            if (shared) munmap(shared, sizeof model), shared = 0;
            else shared = mmap(0, sizeof model, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
            break;
        case 8 ... 9:
            if (shared) memcpy(shared + at, piece, inside), memcpy(model + at, piece, inside);
            break;
        case 10:
            if (!inside) break;
            assert(splice(fd, &(off_t){at}, lent[1], 0, 1, 0) == 1);
            model[at]++;
            assert(pwrite(fd, model + at, 1, at) == 1 && read(lent[0], found, 1) == 1 && *(char *)found == model[at]);
            break;
        case 11:
            if (private || !shared || !size) break;
            strcpy(private = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0), "private");
            break;
        default:
            assert(pread(fd, found, bytes, at) == inside && !memcmp(found, model + at, inside));
            assert(!shared || !memcmp(shared + at, model + at, inside));
            assert(!private || !strcmp(private, "private"));
            assert(!fstat(fd, &(struct stat){}));
            lseek(fd, at, SEEK_HOLE);
        }
    }
    for (off_t at = 0, bytes; (bytes = pread(fd, found, MIB, at)); at += bytes) assert(!memcmp(found, model + at, bytes));
}

int main(int argc, char **argv) {
    int fd = open(argv[2], O_RDWR | O_CREAT, 0600), count = atoi(argv[3]);
    char name[64] = "";
    if (strcmp(argv[1], "same")) gethostname(name, sizeof name);
    for (char *c = name; *c; c++) salt = salt * 1000003 + *c;
    srandom(salt);
    if (!strcmp(argv[1], "mixed")) mix(fd, count);
    else if (!strcmp(argv[1], "mapped") || !strcmp(argv[1], "grown")) store(fd, count, argv[1][0] == 'g');
    else append(fd, count);
    puts("right");
}
