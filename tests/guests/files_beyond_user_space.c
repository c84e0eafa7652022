// An address beyond user space is refused even where the file would never look at it.
#include "guest.h"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/socket.h>
#include <sys/uio.h>

int main(void) {
    const char *paths[] = {"/dev/null", "/dev/zero", "empty"};
    char *places[] = {(char *)(1UL << 62), (char *)(1UL << 63), (char *)-4096UL}, good[1] = "";
    for (int i = 0; i < 3; i++) {
        int fd = MUST(open(paths[i], O_RDWR | O_CREAT, 0600));
        for (int j = 0; j < 3; j++) {
            char *beyond = places[j];
            struct iovec ranges[] = {{good, 1}, {beyond, 1}};
            printf("-- %s, %p\n", paths[i], beyond);
            SHOW(write(fd, beyond, 1));
            SHOW(write(fd, beyond, 0));
            SHOW(pwrite(fd, beyond, 1, 0));
            SHOW(writev(fd, ranges, 2));
            SHOW(pwritev(fd, ranges + 1, 1, 0));
            SHOW(read(fd, beyond, 1));
            SHOW(readv(fd, ranges, 2));
            SHOW(write(-1, beyond, 1));
        }
    }
    int pair[2], ends[2];
    MUST(socketpair(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0, pair)), MUST(pipe(ends));
    struct iovec ranges[] = {{good, 1}, {places[0], 1}};
    SHOW(send(pair[1], places[0], 0, 0));
    SHOW(recv(pair[0], places[0], 1, 0));
    SHOW(recvmsg(pair[0], &(struct msghdr){.msg_iov = ranges, .msg_iovlen = 2}, 0));
    SHOW(vmsplice(ends[1], ranges, 2, 0));
    SHOW(syscall(SYS_getrandom, places[0], 0, 0));
    aio_context_t context = 0;
    MUST(syscall(SYS_io_setup, 4, &context));
    struct iocb request = {.aio_fildes = MUST(open("empty", O_RDONLY)), .aio_buf = 1UL << 62, .aio_nbytes = 1}, *slot = &request;
    SHOW(syscall(SYS_io_submit, context, 1, &slot));
    request.aio_lio_opcode = IOCB_CMD_PREADV;
    SHOW(syscall(SYS_io_submit, context, 1, &slot));
    // So is a range that only ends there.
    int null = MUST(open("/dev/null", O_RDWR));
    volatile size_t far = 1UL << 62;
    struct iovec long_ranges[] = {{good, 1}, {good, far}};
    SHOW(write(null, good, far)), SHOW(read(null, good, far)), SHOW(pread(null, good, far, 0));
    SHOW(writev(null, long_ranges, 2));
    MUST(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends));
    SHOW(recv(ends[0], places[1], 1, 0)), SHOW(send(ends[0], places[1], 0, 0)), SHOW(syscall(SYS_recvfrom, ends[0], paths[0], far, 0, 0, 0));
    SHOW(recvmsg(ends[0], &(struct msghdr){.msg_iov = long_ranges, .msg_iovlen = 2}, 0));
    request = (struct iocb){.aio_fildes = request.aio_fildes, .aio_buf = (long)good, .aio_nbytes = -1};
    SHOW(syscall(SYS_io_submit, context, 1, &slot));
    SHOW(send(-1, places[0], 1, 0));
    SHOW(recv(ends[0], places[0], 1, 0));
    char *volatile unmapped = (char *)8;
    SHOW(write(MUST(open("/dev/null", O_WRONLY)), unmapped, 1));
}
