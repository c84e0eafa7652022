// On tmpfs a page's first touch maps it writable and fills its hole, so only a store that comes first dates the file.
#include "files.h"
#include <linux/futex.h>
#include <sys/mman.h>

#define PAGE 4096L
#define PAGES 64
#define BOTH (PROT_READ | PROT_WRITE)

static int fd, ends[2];
static volatile char *map;

static void start(int access, int flags) {
    fd = MUST(memfd_create("file", 0)), MUST(ftruncate(fd, PAGES * PAGE));
    map = (char *)MUST(mmap(0, PAGES * PAGE, access, flags, fd, 0));
}

#define DATES(...) \
    do { \
        MUST(futimens(fd, (struct timespec[]){{5, 0}, {5, 0}})); \
        __VA_ARGS__; \
        struct stat after = status_of(fd); \
        printf("%s: %s, %ld pages\n", #__VA_ARGS__, after.st_mtime == 5 ? "no" : "yes", after.st_blocks / 8); \
    } while (0)

static void shared(void) {
    start(BOTH, MAP_SHARED);
    DATES((void)map[0]);
    DATES(map[0] = 1);
    DATES(map[PAGE] = 1);
    DATES(MUST(fsync(fd)), map[PAGE] = 2);
    DATES(__asm__ volatile("incb %0" : "+m"(map[2 * PAGE])));
    DATES(MUST(write(ends[1], (char *)map + 3 * PAGE, 2)), map[3 * PAGE] = 1);
    DATES(MUST(read(ends[0], (char *)map + 4 * PAGE, 2)));
    DATES(syscall(SYS_futex, map + 5 * PAGE, FUTEX_WAKE, 1));
    DATES(SHOW(syscall(SYS_futex, map + 6 * PAGE, FUTEX_WAIT_PRIVATE, 1, 0)));
    DATES(IN_CHILD(map[0] = 2));
    DATES(IN_CHILD(SHOW(map[0]), map[0] = 3));
    DATES(MUST(madvise((char *)map, PAGE, MADV_DONTNEED)), map[0] = 4);
    DATES(MUST(madvise((char *)map + 8 * PAGE, 2 * PAGE, MADV_POPULATE_READ)), map[9 * PAGE] = 1);
    DATES(MUST(madvise((char *)map + 10 * PAGE, PAGE, MADV_POPULATE_WRITE)));
    DATES(MUST(mlock((char *)map + 11 * PAGE, PAGE)), map[11 * PAGE] = 1, munlock((char *)map, PAGES * PAGE));
    map = (char *)MUST(mremap((char *)map, PAGES * PAGE, PAGES * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED,
                              mmap(0, PAGES * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)));
    DATES(map[0] = 5);
    MUST(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, PAGE));
    DATES(map[0] = 6);
    MUST(ftruncate(fd, 0)), MUST(ftruncate(fd, PAGES * PAGE));
    DATES(SHOW(map[PAGE]));
    SHOW(lseek(fd, 0, SEEK_DATA));
    MUST(ftruncate(fd, PAGE)), MUST(mprotect((char *)map, PAGE, PROT_READ));
    IN_CHILD((void)map[PAGE]);
    IN_CHILD(map[0] = 1);
    MUST(mprotect((char *)map, PAGE, PROT_NONE));
    IN_CHILD((void)map[0]);
    SHOW(write(ends[1], (char *)map, 1));
    start(BOTH, MAP_SHARED | MAP_POPULATE);
    DATES(map[PAGE] = 1);
}

static void others(void) {
    start(PROT_READ, MAP_SHARED);
    DATES((void)map[0]);
    start(BOTH, MAP_PRIVATE);
    DATES((void)map[0]);
    DATES(map[PAGE] = 7);
    IN_CHILD(SHOW(map[PAGE]), map[PAGE] = 8);
    MUST(mprotect((char *)map, PAGES * PAGE, PROT_READ)), SHOW(map[PAGE]);
    // A futex that may be shared copies a private page.
    for (int operation = FUTEX_WAKE; operation <= FUTEX_WAKE_PRIVATE; operation += FUTEX_PRIVATE_FLAG) {
        start(BOTH, MAP_PRIVATE);
        syscall(SYS_futex, map, operation, 1), MUST(pwrite(fd, "x", 1, 0)), SHOW(map[0]);
    }
    // What is stored beyond the end stays when the file grows, but not when it shrinks.
    start(BOTH, MAP_SHARED), MUST(ftruncate(fd, 10));
    map[20] = map[40] = map[60] = 1;
    MUST(ftruncate(fd, 30)), SHOW(map[20]), MUST(pwrite(fd, "x", 1, 50)), SHOW(map[40]);
    MUST(ftruncate(fd, 45)), SHOW(map[60]);
}

// More runs of touched pages than a process may have real mappings, again and again.
static void scattered(void) {
    long pages = 80000, sum = 0;
    fd = MUST(memfd_create("file", 0)), MUST(ftruncate(fd, pages * PAGE));
    map = (char *)MUST(mmap(0, pages * PAGE, BOTH, MAP_SHARED, fd, 0));
    for (int round = 0; round < 20; round++)
        for (long page = 0; page < pages; page += 2) sum += map[page * PAGE], map[page * PAGE] = round;
    SHOW(sum);
}

int main(void) {
    // A machine may give tmpfs huge pages.
    MUST(pipe(ends)), start(BOTH, MAP_SHARED), map[0] = 1, NEEDS(status_of(fd).st_blocks == 8);
    shared(), others(), scattered();
}
