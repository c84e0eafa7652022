// Cancels synchronous writes that a slow disk has under way, in each way that an io_uring has.
#include "io_uring.h"

int main(void) {
    int file = MUST(open("log", O_CREAT | O_WRONLY | O_DSYNC, 0600));
    for (int defers = 0; defers < 2; defers++) {
        Ring ring = open_ring(4, defers * (IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN));
        QUEUE(&ring, 1, WRITE, .fd = file, .addr = AT("data"), .len = 4);
        submit(&ring), usleep(1000);
        QUEUE(&ring, 2, ASYNC_CANCEL, .addr = 1);
        expect(&ring, "request", 2);

        QUEUE(&ring, 1, WRITE, .fd = file, .addr = AT("data"), .len = 4, .flags = IOSQE_IO_LINK);
        QUEUE(&ring, 2, LINK_TIMEOUT, .addr = AT(&(Time){0, 1000000}), .len = 1);
        expect(&ring, "timeout", 2);

        QUEUE(&ring, 1, WRITE, .fd = file, .addr = AT("data"), .len = 4);
        submit(&ring), usleep(1000);
        struct io_uring_sync_cancel_reg brief = {.addr = 1, .timeout = {0, 1000}}, patient = {.addr = 1, .timeout = {-1, -1}};
        if (enroll(&ring, IORING_REGISTER_SYNC_CANCEL, &brief, 1) != -1 || errno != ETIME) puts("it didn't wait");
        else MUST(enroll(&ring, IORING_REGISTER_SYNC_CANCEL, &patient, 1));
        expect(&ring, ready(&ring) ? "call" : "too early", 1);
    }
}
