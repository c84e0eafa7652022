// Which error a call gives that is wrong in two ways.
#include "guest.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/uio.h>

#define CLONE _IOW(0x94, 9, int)
#define CLONE_RANGE _IOW(0x94, 13, long[4])

int main(void) {
    char good[1] = "", *beyond = (char *)(1UL << 62);
    int pair[2], both = MUST(open("file", O_RDWR | O_CREAT, 0600));
    int reader = MUST(open("file", O_RDONLY)), writer = MUST(open("file", O_WRONLY));
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    struct iovec ranges[] = {{good, 1}, {beyond, 1}, {good, 0}};
    for (int at = 0; at < 3; at++) SHOW(vmsplice(pair[0], ranges + at, 1, 0)), SHOW(vmsplice(reader, ranges + at, 1, 0));
    SHOW(syscall(SYS_vmsplice, pair[0], 8, 1, 0)), SHOW(vmsplice(pair[0], ranges, 0, 0)), SHOW(vmsplice(-1, ranges + 1, 1, 0));

    aio_context_t context = 0;
    MUST(syscall(SYS_io_setup, 4, &context));
    int operations[] = {IOCB_CMD_PREAD, IOCB_CMD_PWRITE, IOCB_CMD_PREADV, IOCB_CMD_PWRITEV};
    for (int at = 0; at < 4; at++) {
        struct iocb request = {.aio_lio_opcode = operations[at], .aio_nbytes = 1, .aio_offset = -5}, *slot = &request;
        int files[] = {both, reader, writer, -1};
        for (int file = 0; file < 4; file++) {
            request.aio_fildes = files[file];
            request.aio_buf = (long)beyond, SHOW(syscall(SYS_io_submit, context, 1, &slot));
            request.aio_buf = (long)ranges, SHOW(syscall(SYS_io_submit, context, 1, &slot));
        }
    }

    int appender = MUST(open("file", O_WRONLY | O_APPEND)), folder = MUST(open(".", O_RDONLY)), path = MUST(open("file", O_PATH));
    SHOW(ioctl(both, CLONE, writer)), SHOW(ioctl(reader, CLONE, both)), SHOW(ioctl(appender, CLONE, both));
    SHOW(ioctl(both, CLONE, -1)), SHOW(ioctl(both, CLONE, path)), SHOW(ioctl(reader, CLONE, folder));
    SHOW(ioctl(reader, CLONE, pair[0])), SHOW(ioctl(reader, CLONE, MUST(memfd_create("other", 0))));
    SHOW(ioctl(both, CLONE_RANGE, 8)), SHOW(ioctl(both, CLONE_RANGE, (long[4]){writer}));

    int ends[2];
    MUST(pipe(ends)), MUST(mknod("fifo", S_IFIFO | 0600, 0));
    int others[] = {folder, MUST(open("fifo", O_RDWR)), MUST(open("/dev/null", O_RDWR)), ends[0], ends[1], pair[0]};
    for (int sink = 0; sink < 6; sink++) {
        SHOW(ioctl(others[sink], CLONE, both)), SHOW(ioctl(others[sink], CLONE, -1)), SHOW(ioctl(others[sink], CLONE_RANGE, 8));
        for (int source = 0; source < 6; source++) SHOW(ioctl(others[sink], CLONE, others[source]));
    }
    struct iocb wrong[] = {{.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = folder},
                           {.aio_lio_opcode = IOCB_CMD_PREAD, .aio_fildes = folder},
                           {.aio_lio_opcode = IOCB_CMD_PREAD, .aio_fildes = ends[1]}};
    for (int at = 0; at < 3; at++) SHOW(syscall(SYS_io_submit, context, 1, &(struct iocb *){wrong + at}));
}
