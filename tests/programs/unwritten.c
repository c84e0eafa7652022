// Prints where SEEK_DATA and SEEK_HOLE find data among blocks that were allocated and never written. It works in the
// folder that it is given, and each case has a file of 16 pages. Readahead, which varies, is off.
#include "guest.h"
#include <sys/mman.h>
#include <sys/stat.h>

#define PAGE 4096L
static _Alignas(PAGE) char bytes[16 * PAGE];

static void show(const char *name, int fd) {
    struct stat status;
    MUST(fstat(fd, &status));
    // Rounded, since ext4 also counts a block for a long list of extents.
    printf("%s: %ld blocks,", name, (status.st_blocks / 8 + 8) / 16 * 16);
    for (long start, end = 0; (start = lseek(fd, end, SEEK_DATA)) >= 0;)
        end = MUST(lseek(fd, start, SEEK_HOLE)), printf(" %ld-%ld", start, end);
    printf(", a hole at %ld\n", lseek(fd, 5 * PAGE + 7, SEEK_HOLE));
}

static int create(const char *name) {
    int fd = MUST(open(name, O_RDWR | O_CREAT | O_EXCL, 0644));
    return posix_fadvise(fd, 0, 0, POSIX_FADV_RANDOM), fd;
}

static int allocated(const char *name) {
    int fd = create(name);
    return MUST(fallocate(fd, 0, 0, 16 * PAGE)), fd;
}

static int written(const char *name) {
    int fd = create(name);
    memset(bytes, 'a', sizeof bytes);
    return MUST(write(fd, bytes, sizeof bytes)), MUST(fsync(fd)), fd;
}

static void on_any_file_system(void) {
    int fd = allocated("log");
    show("allocated", fd);
    MUST(pwrite(fd, "a", 1, 2 * PAGE + 1)), MUST(pwrite(fd, "", 1, 5 * PAGE)), show("written", fd);
    MUST(fsync(fd)), show("synced", fd);
    MUST(pread(fd, bytes, PAGE, 8 * PAGE + 1)), show("read", fd);
    posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED), show("dropped", fd);

    fd = written("grown");
    MUST(fallocate(fd, 0, 0, 32 * PAGE)), show("grown", fd);
    MUST(fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, 48 * PAGE)), MUST(ftruncate(fd, 40 * PAGE)), show("beyond the end", fd);

    fd = create("hole");
    MUST(ftruncate(fd, 16 * PAGE)), MUST(pread(fd, bytes, PAGE, 3 * PAGE)), show("a hole is read", fd);
    MUST(fallocate(fd, 0, 0, 16 * PAGE)), show("and allocated", fd);
    MUST(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 8 * PAGE));
    MUST(fallocate(fd, 0, 0, 16 * PAGE)), show("and anew", fd);

    fd = allocated("mapped");
    char *map = (char *)MUST(mmap(0, 16 * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
    MUST(madvise(map, 16 * PAGE, MADV_RANDOM));
    map[PAGE] = 1, map[5 * PAGE] = 0, show("stored", fd);
    MUST(msync(map, 16 * PAGE, MS_SYNC)), MUST(munmap(map, 16 * PAGE));
}

static void on_ext4(void) {
    int fd = written("zeroed");
    MUST(fallocate(fd, FALLOC_FL_ZERO_RANGE, PAGE, 2 * PAGE)), show("zeroed", fd);
    MUST(fallocate(fd, FALLOC_FL_ZERO_RANGE, 4 * PAGE + 9, 3 * PAGE)), show("zeroed in part", fd);
    MUST(fallocate(fd, FALLOC_FL_COLLAPSE_RANGE, 0, PAGE)), show("collapsed", fd);
    MUST(fsync(fd));

    fd = allocated("direct");
    int direct = MUST(open("direct", O_RDWR | O_DIRECT));
    MUST(pread(direct, bytes, 2 * PAGE, 0)), MUST(pwrite(direct, bytes, PAGE, 5 * PAGE)), show("direct", fd);
    MUST(readahead(fd, 8 * PAGE, 2 * PAGE)), show("read ahead", fd);
    MUST(fsync(fd));
}

// Once all is synced, a second start shows what a power cut has left.
int main(int count, char **arguments) {
    MUST(chdir(arguments[1]));
    if (access("log", F_OK) == 0) {
        const char *names[] = {"log", "grown", "hole", "mapped", "zeroed", "direct"};
        for (int index = 0; index < 6; index++) show(names[index], MUST(open(names[index], O_RDONLY)));
        return 0;
    }
    on_any_file_system();
    if (!strcmp(arguments[2], "ext4")) on_ext4();
    MUST(syncfs(MUST(open(".", O_RDONLY))));
    if (count > 3) pause();
}
