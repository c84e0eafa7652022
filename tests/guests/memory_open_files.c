// A mapping belongs to an open file: it keeps that open, and merges with its like.
#include "files.h"
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>

#define PAGE 4096L
#define RW (PROT_READ | PROT_WRITE)

static int make(const char *path) {
    int fd = MUST(open(path, O_RDWR | O_CREAT, 0600));
    return MUST(ftruncate(fd, 64 * PAGE)), fd;
}

static int take_flock(int fd) { return flock(fd, LOCK_EX | LOCK_NB); }
static int take_description_lock(int fd) { return fcntl(fd, F_OFD_SETLK, &(struct flock){F_WRLCK}); }
static int take_record_lock(int fd) { return fcntl(fd, F_SETLK, &(struct flock){F_WRLCK}); }

static int is_locked(int (*take)(int)) {
    int fd = make("locked"), result = take(fd);
    return close(fd), result < 0;
}

// Maps two pages, and takes the lock afterwards.
static char *map_and_lock(int (*take)(int), int flags) {
    int fd = make("locked");
    char *view = (char *)MUST(mmap(0, 2 * PAGE, PROT_READ, flags, fd, 0));
    return MUST(take(fd)), close(fd), view;
}

static void locks(int (*take)(int)) {
    char *view = map_and_lock(take, MAP_SHARED);
    SHOW(is_locked(take));
    SHOW(munmap(view, PAGE) ?: is_locked(take));
    IN_CHILD(munmap(view, 2 * PAGE), SHOW(is_locked(take)));
    SHOW(munmap(view + PAGE, PAGE) ?: is_locked(take));

    view = map_and_lock(take, MAP_PRIVATE);
    SHOW(is_locked(take));
    MUST(mmap(view, 2 * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    SHOW(is_locked(take));

    IN_CHILD(map_and_lock(take, MAP_SHARED));
    SHOW(is_locked(take));
}

static void released_by_exec(void) {
    IN_CHILD(map_and_lock(take_flock, MAP_SHARED), execl("/proc/self/exe", "self", "look", NULL));
}

static void read_only_lock(void) {
    int fd = MUST(open("locked", O_RDONLY));
    char *view = (char *)MUST(mmap(0, PAGE, PROT_READ, MAP_PRIVATE, fd, 0));
    SHOW(take_flock(fd) ?: close(fd) ?: is_locked(take_flock));
    SHOW(munmap(view, PAGE) ?: is_locked(take_flock));
}

static void notices(void) {
    struct inotify_event event;
    int fd = make("watched"), watcher = inotify_init1(IN_NONBLOCK);
    char *view = (char *)MUST(mmap(0, PAGE, RW, MAP_SHARED, fd, 0));
    close(fd);
    MUST(inotify_add_watch(watcher, "watched", IN_CLOSE | IN_DELETE_SELF));
    MUST(unlink("watched"));
    SHOW(read(watcher, &event, sizeof event));
    munmap(view, PAGE);
    while (read(watcher, &event, sizeof event) > 0) SHOW(event.mask);
}

// Maps two neighbouring pages, and tries to grow them as one.
static long grow_pair(int first, int second, long second_offset, int flags) {
    char *room = mmap(0, 2 * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    MUST(mmap(room, PAGE, RW, flags | MAP_FIXED, first, 0));
    MUST(mmap(room + PAGE, PAGE, RW, flags | MAP_FIXED, second, second_offset));
    char *grown = mremap(room, 2 * PAGE, 64 * PAGE, MREMAP_MAYMOVE);
    return grown == MAP_FAILED ? -1 : grown[63 * PAGE];
}

static void merging(void) {
    int fd = make("merged");
    MUST(pwrite(fd, "\7", 1, 63 * PAGE));
    SHOW(grow_pair(fd, fd, PAGE, MAP_SHARED));
    SHOW(grow_pair(fd, dup(fd), PAGE, MAP_PRIVATE));
    SHOW(grow_pair(fd, fd, 2 * PAGE, MAP_SHARED));
    SHOW(grow_pair(fd, make("merged"), PAGE, MAP_SHARED));

    char *view = mmap(0, 2 * PAGE, PROT_READ, MAP_SHARED, fd, 0);
    MUST(mprotect(view, PAGE, RW)), MUST(mprotect(view, PAGE, PROT_READ));
    TRY(mremap(view, 2 * PAGE, 64 * PAGE, MREMAP_MAYMOVE));
}

static void vast_shared_memory(int fd) {
    const long GIB = 1L << 30, flags = MAP_SHARED | MAP_NORESERVE | (fd < 0 ? MAP_ANONYMOUS : 0);
    char *vast = (char *)MUST(mmap(0, 100 * GIB, RW, flags, fd, 0));
    volatile char *next = (char *)MUST(mmap(0, PAGE, RW, flags, fd, 0));
    IN_CHILD(vast[64 * GIB] = 1, vast[100 * GIB - 1] = 2);
    SHOW(vast[64 * GIB] * 100 + vast[100 * GIB - 1] * 10 + next[0]);
    munmap(vast, 100 * GIB);
    next = (char *)MUST(mremap((char *)next, PAGE, 2 * PAGE, MREMAP_MAYMOVE));
    IN_CHILD(next[PAGE]);
}

static void seals(void) {
    int fd = memfd_create("sealed", MFD_ALLOW_SEALING);
    MUST(ftruncate(fd, PAGE));
    char *private = mmap(0, PAGE, RW, MAP_PRIVATE, fd, 0), *shared = mmap(0, PAGE, PROT_READ, MAP_SHARED, fd, 0);
    TRY(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE));
    munmap(shared, PAGE);
    TRY(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE));
    SHOW(++private[0]);
}

static void removed_pages(void) {
    int fd = memfd_create("holey", MFD_ALLOW_SEALING);
    MUST(pwrite(fd, "x", 1, 0));
    char *view = mmap(0, PAGE, PROT_READ, MAP_SHARED, fd, 0);
    SHOW(madvise(view, PAGE, MADV_REMOVE) ?: status_of(fd).st_blocks);
    MUST(fcntl(fd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE));
    TRY(madvise(view, PAGE, MADV_REMOVE));
}

int main(int count, char **arguments) {
    if (count > 1) return SHOW(is_locked(take_flock)), 0;
    locks(take_flock), locks(take_description_lock), locks(take_record_lock);
    released_by_exec(), read_only_lock(), notices(), merging();
    vast_shared_memory(-1), vast_shared_memory(open("/dev/zero", O_RDWR));
    seals(), removed_pages();
}
