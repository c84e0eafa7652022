/* Makes a random series of calls that take and free a disk's room, and prints each result.
 *
 * Usage: room FOLDER SEED. FOLDER holds `old`, a file of three pages. No file gets more than four
 * pages, since ext4 needs a block of its own to list more extents than that. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

enum { PAGE = 4096, MOST = 4 * PAGE, FILES = 6, FREE_BLOCKS = 7, STEPS = 400 };
enum { WRITE, DIRECT, STORE, READ_INTO, READ, ALLOCATE, RESERVE, NAME, PUNCH, RESIZE, REPLACE, KINDS };

static _Alignas(PAGE) char bytes[MOST];
static sigjmp_buf refused;
static int files[FILES];

static void on_bus_error(int signal) { siglongjmp(refused, signal); }

static long free_blocks(void) {
    struct statvfs disk;
    return statvfs(".", &disk) ? -1 : (long)disk.f_bavail;
}

/* Puts a byte into a mapping of the file, with a store or with a call. */
static long through_mapping(int file, long offset, int by_call) {
    char *pages = mmap(NULL, MOST, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    volatile long result = -SIGBUS;
    if (!sigsetjmp(refused, 1))
        result = by_call ? pread(files[0], pages + offset, 1, 0) : (*(volatile char *)(pages + offset) = 1);
    munmap(pages, MOST);
    return result;
}

static long write_directly(const char *name, long offset, long length) {
    int file = open(name, O_WRONLY | O_DIRECT);
    long result = pwrite(file, bytes, length, offset);
    close(file);
    return result;
}

/* Makes a directory or a link, and removes it again. */
static long try_name(long choice) {
    char target[70] = {0};
    memset(target, 'x', 55 + choice % 10);
    return (choice % 3 ? symlink(target, "name") : mkdir("name", 0700)) ?: remove("name");
}

static long step(int kind, int *file, const char *name, long offset, long length) {
    switch (kind) {
    case WRITE: return pwrite(*file, bytes, length, offset);
    case DIRECT: return write_directly(name, offset / PAGE * PAGE, PAGE);
    case STORE: return through_mapping(*file, offset, 0);
    case READ_INTO: return through_mapping(*file, offset, 1);
    case READ: return pread(*file, (char[MOST]){0}, length, offset);
    case ALLOCATE: return fallocate(*file, 0, offset, length);
    case RESERVE: return fallocate(*file, FALLOC_FL_KEEP_SIZE, offset, length);
    case NAME: return try_name(offset);
    case PUNCH:
        /* ext4 punches nothing beyond the end. */
        return ftruncate(*file, MOST) ?: fallocate(*file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length);
    case RESIZE: return ftruncate(*file, offset + length);
    }
    unlink(name);
    printf("%ld free while it is open; ", free_blocks());
    close(*file);
    return (*file = open(name, O_CREAT | O_RDWR, 0600)) < 0;
}

int main(int count, char **arguments) {
    static const char *names[FILES] = {"old", "a", "b", "c", "d", "e"};
    if (count != 3 || chdir(arguments[1])) return 2;
    srandom(atoi(arguments[2]));
    signal(SIGBUS, on_bus_error);
    memset(bytes, 1, MOST);
    for (int place = 0; place < FILES; place++) files[place] = open(names[place], O_CREAT | O_RDWR, 0600);
    int filler = open("filler", O_CREAT | O_WRONLY, 0600);
    syncfs(filler);
    for (long end = 0; free_blocks() > FREE_BLOCKS; end += PAGE)
        if (fallocate(filler, 0, end, PAGE)) return 2;
    for (int number = 0; number < STEPS; number++) {
        /* The blocks of `old` are never freed, since they are no part of a host's `disk_size`. */
        int place = random() % FILES, kind = random() % (place ? KINDS : PUNCH);
        long offset = random() % MOST, length = 1 + random() % (MOST - offset);
        long result = step(kind, &files[place], names[place], offset, length);
        const char *error = result == -1 ? strerror(errno) : result == -SIGBUS ? "SIGBUS" : "fine";
        struct stat status;
        /* ext4 counts freed blocks only after a commit, and may let its waiters go first. The next commit comes later. */
        if (syncfs(filler) || fchmod(filler, 0600) || syncfs(filler) || fstat(files[place], &status)) return 2;
        printf("call %d on %s at %ld+%ld: %ld, %s; size %ld, %ld sectors, %ld free\n", kind, names[place], offset,
               length, result, error, status.st_size, status.st_blocks, free_blocks());
    }
}
