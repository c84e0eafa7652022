// Preloaded into Tidelock, this gives it a disk that fails.
//
// A file of mode 0646 has a bad sector in its middle.
//
// The file $ON_DISK gets what is written to a store's journal, and so holds what a reboot would leave of it.
// With $SYNC_FAILS it gets nothing, and the journal's sync fails. As on Linux, reads still show those bytes.
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { SECTOR = 4096 };

static int fail(void) {
    errno = EIO;
    return -1;
}

static int is_journal(int fd) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/ledger.journal");
}

ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
    struct stat file;
    if (fstat(fd, &file) == 0 && (file.st_mode & 0777) == 0646 && offset < file.st_size) {
        off64_t bad = file.st_size / 2 / SECTOR * SECTOR;
        if (offset >= bad && offset < bad + SECTOR) return fail();
        if (offset < bad && (size_t)(bad - offset) < count) count = bad - offset;
    }
    return syscall(SYS_pread64, fd, bytes, count, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    if (getenv("ON_DISK") && !getenv("SYNC_FAILS") && is_journal(fd)) {
        int disk = open(getenv("ON_DISK"), O_WRONLY | O_CREAT | O_CLOEXEC, 0644);
        syscall(SYS_pwrite64, disk, bytes, count, offset);
        close(disk);
    }
    return syscall(SYS_pwrite64, fd, bytes, count, offset);
}

int fdatasync(int fd) {
    return getenv("SYNC_FAILS") && is_journal(fd) ? fail() : syscall(SYS_fdatasync, fd);
}
