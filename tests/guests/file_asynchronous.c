// Linux's own asynchronous I/O, as databases use it.
#include "guest.h"
#include <linux/aio_abi.h>
#include <sys/eventfd.h>
#include <sys/uio.h>
#include <time.h>

static aio_context_t context;

static void carry_out(struct iocb request) {
    struct io_event event;
    if (SHOW(syscall(SYS_io_submit, context, 1L, &(struct iocb *){&request})) != 1) return;
    SHOW(syscall(SYS_io_getevents, context, 1L, 1L, &event, NULL));
    printf("%lld, %lld, %d\n", event.data, event.res, event.obj == (uintptr_t)&request);
}

int main(void) {
    char text[16] = "";
    struct iovec ranges[] = {{text, 2}, {text + 2, 9}};
    int fd = MUST(open("file", O_RDWR | O_CREAT, 0600)), counter = eventfd(0, 0);
    eventfd_t count;
    SHOW(syscall(SYS_io_setup, 0, &context));
    SHOW(syscall(SYS_io_setup, 8, &context));
    SHOW(syscall(SYS_io_setup, 8, &context));
    carry_out((struct iocb){1, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd, (uintptr_t) "abcdef", 6});
    carry_out((struct iocb){2, .aio_lio_opcode = IOCB_CMD_PREADV, .aio_fildes = fd, (uintptr_t)ranges, 2, 1});
    puts(text);
    carry_out((struct iocb){3, .aio_lio_opcode = IOCB_CMD_FSYNC, .aio_fildes = fd, .aio_flags = IOCB_FLAG_RESFD, counter});
    SHOW(eventfd_read(counter, &count) ?: count);
    carry_out((struct iocb){.aio_lio_opcode = 99, .aio_fildes = fd});
    carry_out((struct iocb){.aio_fildes = 99});
    SHOW(syscall(SYS_io_getevents, context, 1L, 1L, text, &(struct timespec){0, 1000}));
    SHOW(syscall(SYS_io_getevents, context, 2L, 1L, text, NULL));
    IN_CHILD(SHOW(syscall(SYS_io_destroy, context)));
    SHOW(syscall(SYS_io_destroy, context));
    SHOW(syscall(SYS_io_destroy, context));
    return 0;
}
