// /proc/self/pagemap says which pages are present.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 6 };

static void show(int map, char *start) {
    uint64_t entries[PAGES];
    printf("%zd:", pread(map, entries, sizeof entries, (uintptr_t)start / PAGE * 8));
    for (int page = 0; page < PAGES; page++) printf(" %d", (int)(entries[page] >> 61));
    puts("");
}

int main(void) {
    int map = open("/proc/self/pagemap", O_RDONLY);
    char *own = mmap(NULL, PAGES * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    show(map, own);
    own[0] = own[2 * PAGE] = own[3 * PAGE] = own[5 * PAGE] = 1;
    show(map, own);
    madvise(own, PAGE, MADV_DONTNEED);
    munmap(own + 3 * PAGE, PAGE);
    mmap(own + 4 * PAGE, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    mmap(own + PAGE, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    own[PAGE] = 1;
    show(map, own);

    uint64_t entry;
    lseek(map, (uintptr_t)own / PAGE * 8 + 16, SEEK_SET);
    for (int step = 0; step < 2; step++) {
        ssize_t bytes = read(map, &entry, 8);
        printf("%zd %d\n", bytes, (int)(entry >> 63));
    }
    printf("crooked: %d", pread(map, &entry, 7, 0) < 0 ? errno : 0);
    printf(" %d\n", pread(map, &entry, 8, 4) < 0 ? errno : 0);
    printf("beyond: %zd\n", pread(map, &entry, 8, 1LL << 50));
}
