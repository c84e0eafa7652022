// Who attempts a linked request, many requests that wait for one file, and what can't be registered.
#include "io_uring.h"
#include <sys/socket.h>
#include <sys/uio.h>

static char bytes[8192];
static volatile int signals;
static void count(int signal) { signals++; }

// A worker goes on to the next request of its chain, and takes no signals.
static void write_behind(const char *title, Sqe first, int has_nop_between) {
    Ring ring = open_ring(4, 0);
    int broken[2];
    MUST(pipe(broken)), close(broken[0]), signals = 0;
    first.flags |= IOSQE_IO_HARDLINK, push(&ring, first);
    if (has_nop_between) QUEUE(&ring, 1, NOP, .flags = IOSQE_IO_LINK);
    QUEUE(&ring, 2, WRITE, .fd = broken[1], .addr = AT(bytes), .len = 1);
    expect(&ring, title, 2 + has_nop_between), SHOW(signals);
}

static void chains(void) {
    int source[2];
    MUST(pipe(source)), MUST(write(source[1], "abc", 3)), signal(SIGPIPE, count);
    Sqe read = {IORING_OP_READ, .fd = source[0], .addr = AT(bytes), .len = 1};
    write_behind("a read", read, 0);
    read.flags = IOSQE_ASYNC, write_behind("a worker's read", read, 0), write_behind("and more", read, 1);
    write_behind("a sync", (Sqe){IORING_OP_FSYNC, .fd = MUST(open("file", O_CREAT | O_RDWR, 0600))}, 0);
    write_behind("a timeout", (Sqe){IORING_OP_TIMEOUT, .addr = AT(&(Time){0, 1000000}), .len = 1}, 0);
}

// The others go on when the oldest is cancelled, and each event serves as many as it can.
static void line_of_readers(int operation, unsigned flags) {
    Ring ring = open_ring(16, flags);
    int ends[2], total = 0;
    MUST(operation == IORING_OP_READ ? pipe(ends) : socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    for (int id = 0; id < 8; id++) push(&ring, (Sqe){operation, .fd = ends[0], .addr = AT(bytes), .len = 1, .user_data = id});
    QUEUE(&ring, 10, ASYNC_CANCEL, .addr = 0), QUEUE(&ring, 11, ASYNC_CANCEL, .addr = 3), expect(&ring, "cancelled", 4);
    for (int i = 0; i < 3; i++) MUST(write(ends[1], "x", 1)), total += take(&ring).res;
    close(ends[1]);
    for (int i = 0; i < 3; i++) total += take(&ring).res;
    SHOW(total);
}

static void registrations(void) {
    Ring ring = open_ring(4, 0);
    int fd = MUST(memfd_create("file", 0));
    MUST(ftruncate(fd, 4096));
    char *pages = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    SHOW(enroll(&ring, IORING_REGISTER_BUFFERS, &(struct iovec){pages, 8192}, 1));
    SHOW(enroll(&ring, IORING_REGISTER_BUFFERS, &(struct iovec){pages, 4096}, 1));
    SHOW(syscall(SYS_io_uring_register, fd, 1000, NULL, 0)), SHOW(syscall(SYS_io_uring_register, 0, ~0U, NULL, 0));
}

int main(void) {
    chains(), registrations();
    line_of_readers(IORING_OP_READ, 0), line_of_readers(IORING_OP_RECV, 0);
    line_of_readers(IORING_OP_READ, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN);
}
