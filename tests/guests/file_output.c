// Standard output is a pipe to every call. And a pipe's inode keeps its mode.
#include "files.h"
#include <sys/uio.h>

int main(void) {
    int ends[2], file = open("data", O_RDWR | O_CREAT, 0644);
    SHOW(S_ISFIFO(status_of(1).st_mode));
    MUST(pipe(ends)), MUST(write(ends[1], "[pipe] ", 7)), MUST(pwrite(file, "[file] ", 7, 0));
    SHOW(splice(file, 0, 1, 0, 99, 0)), SHOW(splice(file, 0, 1, &(off_t){0}, 99, 0));
    SHOW(vmsplice(1, &(struct iovec){"[memory] ", 9}, 1, 0));
    SHOW(tee(ends[0], 1, 99, 0)), SHOW(splice(ends[0], 0, 1, 0, 99, 0));
    SHOW(splice(ends[0], 0, 1, 0, 99, SPLICE_F_NONBLOCK));
    SHOW(fcntl(1, F_SETPIPE_SZ, 100000)), SHOW(fcntl(1, F_GETPIPE_SZ));
    SHOW(fcntl(ends[0], F_SETPIPE_SZ, (1u << 31) + 1));
    SHOW(fchmod(ends[0], 0644)), SHOW(status_of(ends[1]).st_mode & 0777);
}
