// Setting up a ring, entering it, and how completions reach the program.
#include "io_uring.h"
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/time.h>

static char byte;
static int ends[2];

static void try_setup(unsigned entries, unsigned flags, unsigned cq_entries) {
    struct io_uring_params params = {.flags = flags, .cq_entries = cq_entries};
    int fd = syscall(SYS_io_uring_setup, entries, &params);
    printf("setup(%u, %#x, %u): ", entries, flags, cq_entries);
    if (fd < 0) printf("%s\n", strerrorname_np(errno));
    else printf("%u and %u, features %#x\n", params.sq_entries, params.cq_entries, params.features & 0x1fff);
    close(fd);
}

static void setup(void) {
    try_setup(0, 0, 0);
    try_setup(5, 0, 0);
    try_setup(40000, 0, 0);
    try_setup(4, IORING_SETUP_CQSIZE, 100);
    try_setup(4, IORING_SETUP_CQSIZE, 2);
    try_setup(4, IORING_SETUP_CQSIZE | IORING_SETUP_CLAMP, 1 << 20);
    try_setup(4, 1u << 31, 0);
    try_setup(4, IORING_SETUP_SQ_AFF, 0);
    try_setup(4, IORING_SETUP_TASKRUN_FLAG, 0);
    try_setup(4, IORING_SETUP_DEFER_TASKRUN, 0);
    try_setup(4, IORING_SETUP_SQPOLL | IORING_SETUP_COOP_TASKRUN, 0);
    SHOW(syscall(SYS_io_uring_setup, 4, NULL));
    SHOW(syscall(SYS_io_uring_enter, 99, 0, 0, 0, NULL, 0));
    SHOW(syscall(SYS_io_uring_enter, ends[0], 0, 0, 0, NULL, 0));

    Ring ring = open_ring(4, IORING_SETUP_R_DISABLED);
    SHOW(fcntl(ring.fd, F_GETFD));
    SHOW(read(ring.fd, &byte, 1));
    SHOW(enter(&ring, 0, 0, 0));
    SHOW(enroll(&ring, IORING_REGISTER_ENABLE_RINGS, NULL, 0));
    SHOW(enroll(&ring, IORING_REGISTER_ENABLE_RINGS, NULL, 0));
    SHOW(enter(&ring, 0, 0, 1u << 30));
    struct io_uring_probe *probe = calloc(1, sizeof *probe + 256 * sizeof probe->ops[0]);
    SHOW(enroll(&ring, IORING_REGISTER_PROBE, probe, 256));
    for (int opcode = 0; opcode <= IORING_OP_SENDMSG_ZC; opcode++)
        if (!probe->ops[opcode].flags && opcode != IORING_OP_URING_CMD) printf("no operation %d\n", opcode);
    SHOW(enroll(&ring, IORING_REGISTER_PROBE, probe, 256));

    QUEUE(&ring, 1, NOP);
    (&SQ(&ring, array))[0] = 4;
    SHOW(submit(&ring));
    SHOW(SQ(&ring, dropped));
    close_ring(&ring);
}

static void overflow(void) {
    Ring ring = open_ring(2, 0);
    for (int id = 1; id <= 7; id++) QUEUE(&ring, id, NOP), MUST(submit(&ring));
    SHOW(ready(&ring));
    SHOW(SQ(&ring, flags));
    expect(&ring, "overflowed", 7);
    SHOW(SQ(&ring, flags));
    SHOW(CQ(&ring, overflow));
    close_ring(&ring);
}

static void ignore(int signal) { (void)signal; }

static long wait_for(Ring *ring, unsigned to_submit, unsigned count, sigset_t *mask, long ns) {
    Time timeout = {ns / 1000000000, ns % 1000000000};
    struct io_uring_getevents_arg options = {.sigmask = AT(mask), .sigmask_sz = 8, .ts = AT(&timeout)};
    unsigned flags = IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG;
    return syscall(SYS_io_uring_enter, ring->fd, to_submit, count, flags, &options, sizeof options);
}

static void waiting(void) {
    Ring ring = open_ring(4, 0);
    SHOW(wait_for(&ring, 0, 1, NULL, 1000000));
    QUEUE(&ring, 1, NOP);
    SHOW(wait_for(&ring, 1, 2, NULL, 1000000));
    SHOW(wait_for(&ring, 0, 2, NULL, 1000000));
    take(&ring);

    sigset_t alarm, none;
    sigemptyset(&none), sigemptyset(&alarm), sigaddset(&alarm, SIGALRM);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL);
    sigprocmask(SIG_BLOCK, &alarm, NULL);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 1000}, NULL);
    SHOW(wait_for(&ring, 0, 1, &none, 100000000000));
    sigprocmask(SIG_BLOCK, NULL, &none);
    SHOW(sigismember(&none, SIGALRM));
    close_ring(&ring);
}

static void write_soon(void) {
    if (MUST(fork()) == 0) usleep(2000), _exit(write(ends[1], "x", 1) != 1);
}

static void queue_read(Ring *ring) {
    QUEUE(ring, 1, READ, .fd = ends[0], .addr = AT(&byte), .len = 1);
    MUST(submit(ring));
}

static void elsewhere(unsigned flags) {
    Ring ring = open_ring(4, flags);
    int counter = eventfd(0, 0), epoll = epoll_create1(0);
    struct epoll_event event = {.events = EPOLLIN};
    uint64_t count;
    MUST(epoll_ctl(epoll, EPOLL_CTL_ADD, ring.fd, &event));
    SHOW(epoll_wait(epoll, &event, 1, 0));

    queue_read(&ring), write_soon();
    int found, is_deferred = flags & IORING_SETUP_DEFER_TASKRUN;
    while ((found = epoll_wait(epoll, &event, 1, is_deferred ? 2000 : -1)) < 0) {}
    // Linux 6.18 doesn't wake this wait for deferred work, as 6.1 does.
    NEEDS(found == 1);
    expect(&ring, "in epoll_wait", 1);

    SHOW(enroll(&ring, IORING_REGISTER_EVENTFD, &counter, 1));
    SHOW(enroll(&ring, IORING_REGISTER_EVENTFD, &counter, 1));
    queue_read(&ring), write_soon();
    SHOW(read(counter, &count, 8));
    expect(&ring, "in a read of the eventfd", 1);
    SHOW(enroll(&ring, IORING_UNREGISTER_EVENTFD, NULL, 0));

    queue_read(&ring), write_soon();
    if (flags & IORING_SETUP_DEFER_TASKRUN) {
        while (!(SQ(&ring, flags) & IORING_SQ_TASKRUN)) {}
        SHOW(ready(&ring));
    } else {
        while (!ready(&ring)) {}
    }
    expect(&ring, "while spinning", 1);
    while (wait(NULL) > 0) {}

    QUEUE(&ring, 1, POLL_ADD, .fd = counter, .poll32_events = POLLIN);
    if (flags & IORING_SETUP_DEFER_TASKRUN) MUST(submit(&ring));
    MUST(eventfd_write(counter, 1));
    if (flags & IORING_SETUP_DEFER_TASKRUN) MUST(eventfd_read(counter, &count));
    expect(&ring, "a poll", 1);
    close(counter), close(epoll), close_ring(&ring);
}

static void *read_and_end(void *ring) { return queue_read(ring), NULL; }

static void other_tasks(void) {
    Ring ring = open_ring(4, 0);
    pthread_t thread;
    pthread_create(&thread, NULL, read_and_end, &ring);
    pthread_join(thread, NULL);
    usleep(50000);
    MUST(write(ends[1], "y", 1));
    expect(&ring, "of a thread that has ended", 1);
    SHOW(read(ends[0], &byte, 1));

    IN_CHILD(QUEUE(&ring, 7, NOP), SHOW(submit(&ring)));
    ring.tail++;
    expect(&ring, "of a child", 1);

    Ring single = open_ring(4, IORING_SETUP_SINGLE_ISSUER);
    IN_CHILD(QUEUE(&single, 1, NOP), SHOW(submit(&single)));
    QUEUE(&ring, 1, MSG_RING, .fd = single.fd, .len = 42, .off = 9);
    QUEUE(&ring, 2, MSG_RING, .fd = ends[0]);
    expect(&ring, "messages", 2);
    Cqe message = take(&single);
    printf("message: %llu=%d\n", message.user_data, message.res);

    struct io_uring_rsrc_update update = {.offset = -1, .data = ring.fd};
    SHOW(enroll(&ring, IORING_REGISTER_RING_FDS, &update, 1));
    QUEUE(&ring, 1, NOP);
    SHOW(syscall(SYS_io_uring_enter, update.offset, 1, 0, IORING_ENTER_REGISTERED_RING, NULL, 0));
    SHOW(syscall(SYS_io_uring_enter, 5, 1, 0, IORING_ENTER_REGISTERED_RING, NULL, 0));
    expect(&ring, "through a registered ring", 1);

    // A request keeps its file open, until the ring ends with its process.
    int held[2];
    MUST(pipe(held));
    IN_CHILD(Ring own = open_ring(4, 0); QUEUE(&own, 1, POLL_ADD, .fd = held[1], .poll32_events = POLLIN);
             QUEUE(&own, 2, POLL_ADD, .fd = own.fd, .poll32_events = POLLIN); submit(&own));
    close(held[1]);
    SHOW(read(held[0], &byte, 1));
}

int main(void) {
    MUST(pipe(ends));
    setup();
    overflow();
    waiting();
    elsewhere(0);
    elsewhere(IORING_SETUP_SQPOLL);
    elsewhere(IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG);
    other_tasks();
}
