// Rings together with threads that end, FIFOs, terminals, limits and mappings.
#include "io_uring.h"
#include <linux/openat2.h>
#include <pthread.h>
#include <pty.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>

static char byte;

static void *start_timeout(void *ring) {
    QUEUE(ring, 1, TIMEOUT, .addr = AT(&(Time){0, 50000000}), .len = 1);
    MUST(submit(ring));
    return NULL;
}

// No thread runs between the start of the loop and the completion that ends it.
static void spin_for_a_thread_that_has_ended(Ring *ring) {
    pthread_t thread;
    pthread_create(&thread, NULL, start_timeout, ring);
    pthread_join(thread, NULL);
    while (!ready(ring)) {}
    SHOW(take(ring).res < 0);
}

static void fifo(Ring *ring) {
    MUST(mkfifo("fifo", 0600));
    DO(ring, OPENAT, .fd = AT_FDCWD, .addr = AT("fifo"), .open_flags = O_WRONLY);
    struct open_how how = {.flags = O_RDONLY};
    QUEUE(ring, 1, OPENAT2, .fd = AT_FDCWD, .addr = AT("fifo"), .off = AT(&how), .len = sizeof how);
    MUST(submit(ring));
    int reader = take(ring).res;
    SHOW(fcntl(reader, F_GETFL) & O_NONBLOCK);
    close(reader), unlink("fifo");
}

static void terminal_that_hangs_up(Ring *ring) {
    int master, slave;
    MUST(openpty(&master, &slave, NULL, NULL, NULL));
    QUEUE(ring, 1, READ, .fd = slave, .addr = AT(&byte), .len = 1, .off = -1);
    MUST(submit(ring));
    close(master);
    expect(ring, "a read of a terminal that hangs up", 1);
}

static void fixed_files_need_no_descriptor(void) {
    Ring ring = open_ring(4, 0);
    MUST(enroll(&ring, IORING_REGISTER_FILES, (int[]){-1, -1}, 2));
    MUST(setrlimit(RLIMIT_NOFILE, &(struct rlimit){2, 2}));
    DO(&ring, OPENAT, .fd = AT_FDCWD, .addr = AT("/dev/null"), .file_index = 1);
    DO(&ring, SOCKET, .fd = AF_INET, .off = SOCK_STREAM, .file_index = 2);
    DO(&ring, OPENAT, .fd = AT_FDCWD, .addr = AT("/dev/null"));
}

static void personalities(Ring *ring) {
    SHOW(enroll(ring, IORING_REGISTER_PERSONALITY, NULL, 0));
    SHOW(enroll(ring, IORING_UNREGISTER_PERSONALITY, NULL, 1));
    SHOW(enroll(ring, IORING_REGISTER_PERSONALITY, NULL, 0));
    int count = 1;
    while (enroll(ring, IORING_REGISTER_PERSONALITY, NULL, 0) > 0) count++;
    SHOW(count);
}

static volatile sig_atomic_t broken_pipes;

static void count_broken_pipe(int signal) { broken_pipes++; }

// Only a write that the submitter itself makes raises SIGPIPE, and not one by a thread of the kernel.
static void write_to_broken_pipe(unsigned setup, uint8_t flags) {
    Ring ring = open_ring(4, setup);
    int ends[2];
    MUST(pipe(ends));
    close(ends[0]);
    signal(SIGPIPE, count_broken_pipe), broken_pipes = 0;
    DO(&ring, WRITE, .flags = flags, .fd = ends[1], .addr = AT(&byte), .len = 1);
    SHOW(broken_pipes);
    close(ends[1]), close_ring(&ring);
}

static void skipping_in_a_broken_chain(Ring *ring) {
    QUEUE(ring, 1, READ, .fd = -1, .flags = IOSQE_IO_LINK);
    QUEUE(ring, 2, NOP, .flags = IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS);
    QUEUE(ring, 3, NOP);
    expect(ring, "a cancelled member hides nothing", 3);
}

static void nothing_completes_during_vfork(Ring *ring) {
    static volatile unsigned completions;
    int ends[2];
    char byte;
    pipe(ends), QUEUE(ring, 1, READ, .fd = ends[0], .addr = AT(&byte), .len = 1, .off = -1), submit(ring);
    if (vfork() == 0) write(ends[1], "x", 1), usleep(10000), completions = ready(ring), _exit(0);
    wait(NULL), SHOW(completions), expect(ring, "after vfork", 1);
}

static void a_mapping_keeps_its_ring(void) {
    Ring ring = open_ring(4, 0);
    int ends[2];
    char byte;
    pipe(ends), QUEUE(&ring, 1, READ, .fd = ends[0], .addr = AT(&byte), .len = 1, .off = -1), submit(&ring);
    close(ring.fd), write(ends[1], "x", 1);
    for (int naps = 0; naps < 3000 && !ready(&ring); naps++) usleep(10000);
    SHOW(ready(&ring));
}

static void a_refused_mapping_keeps_nothing(void) {
    int ends[2], ring = MUST(syscall(SYS_io_uring_setup, 4, &(struct io_uring_params){0}));
    pipe(ends), MUST(syscall(SYS_io_uring_register, ring, IORING_REGISTER_FILES, ends + 1, 1)), close(ends[1]);
    setrlimit(RLIMIT_AS, &(struct rlimit){0}), TRY(mmap(0, 4096, PROT_READ, MAP_SHARED, ring, 0)), close(ring);
    SHOW(poll(&(struct pollfd){ends[0], POLLIN}, 1, 30000));
}

int main(void) {
    Ring ring = open_ring(4, 0);
    spin_for_a_thread_that_has_ended(&ring);
    fifo(&ring);
    terminal_that_hangs_up(&ring);
    IN_CHILD(fixed_files_need_no_descriptor());
    personalities(&ring);
    write_to_broken_pipe(0, 0);
    write_to_broken_pipe(0, IOSQE_ASYNC);
    write_to_broken_pipe(0, IOSQE_IO_DRAIN);
    write_to_broken_pipe(IORING_SETUP_SQPOLL, 0);
    SHOW(mremap(ring.rings, 4096, 8192, MREMAP_MAYMOVE) == MAP_FAILED);
    SHOW(madvise(ring.rings, 4096, MADV_REMOVE));
    DO(&ring, NOP);
    skipping_in_a_broken_chain(&ring);
    nothing_completes_during_vfork(&ring);
    IN_CHILD(a_mapping_keeps_its_ring());
    IN_CHILD(a_refused_mapping_keeps_nothing());
    DO(&ring, WRITEV, .fd = memfd_create("file", 0), .addr = AT(&(uint64_t[]){0xffffc90000000000, 8}), .len = 1);
}
