// Preloaded into a node of the store, this makes each flush wait while there is a file at the path in `HUNG`.
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int flush(long call, int fd) {
    while (access(getenv("HUNG"), F_OK) == 0) usleep(100000);
    return syscall(call, fd);
}

int fsync(int fd) { return flush(SYS_fsync, fd); }
int fdatasync(int fd) { return flush(SYS_fdatasync, fd); }
