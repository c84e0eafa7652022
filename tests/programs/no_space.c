// Preloaded into a daemon of Ceph, this makes `pwritev` find no space while there is a file `full` in the daemon's folder.
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwritev(int fd, const void *parts, int count, off_t offset) {
    if (access("full", F_OK) == 0) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_pwritev, fd, parts, count, offset, 0);
}

ssize_t pwritev64(int fd, const void *parts, int count, off_t offset) { return pwritev(fd, parts, count, offset); }
