// What the parts of `blocked_calls.c` share: one case's descriptors, arguments and result, and the
// ways of learning what its threads are doing.
#pragma once

#include "sockets.h"

#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <mqueue.h>
#include <pthread.h>
#include <sched.h>
#include <stdbool.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <termios.h>
#include <time.h>

#define COUNT(array) (sizeof(array) / sizeof *(array))

// More than any buffer holds, and a timeout that no case reaches.
enum { BIG = 1 << 19, LONG_S = 100000 };
// The descriptor that the call waits for, and the reading end of a pipe that nobody writes to.
enum { CALL_FD = 50, IDLE_FD = 60 };
// The calling thread's `/proc/thread-self/syscall`, if the kernel has that.
enum { SYSCALL_FD = 61 };

// What an object offers. A call is tried on every object that has all that the call needs.
enum {
    READ = 1 << 0, WRITE = 1 << 1, READY_IN = 1 << 2, READY_OUT = 1 << 3, SOCKET = 1 << 4, STREAM = 1 << 5,
    DATAGRAM = 1 << 6, PIPE = 1 << 7, LOCAL = 1 << 8, ACCEPT = 1 << 9, CONNECT = 1 << 10, LINGER = 1 << 11,
    FUTEX = 1 << 12, PI_FUTEX = 1 << 13, SEMAPHORE = 1 << 14, MSG_IN = 1 << 15, MSG_OUT = 1 << 16,
    MQ_IN = 1 << 17, MQ_OUT = 1 << 18, LOCK = 1 << 19, FLOCK = 1 << 20, OPEN = 1 << 21, LEASE = 1 << 22,
    CHILD = 1 << 23, SIGNAL = 1 << 24, TIME = 1 << 25, AIO = 1 << 26,
    // What the object gives goes to a waiter within the giver's own call.
    HANDOFF = 1 << 27,
};

// In shared memory, so that another process can act while this one is stopped.
static struct stage {
    pid_t pid, caller, child;
    // The call waits for `fd`, and may name `second` too. `peer` is the other end, or another way in.
    int fd, second, peer, ipc;
    aio_context_t aio;
    struct address address;
    long length, drained;
    _Atomic uint32_t word;
    _Atomic bool has_begun, has_returned;
    _Atomic int signals_handled;
    long result;
    int error;
    // Where the two threads' states are read, and a UDP socket that is connected to itself.
    int main_stat, caller_stat, echo;
    // All that calls are given by pointer.
    struct arguments {
        struct iovec iov[2];
        struct mmsghdr messages[2];
        union { struct cmsghdr header; char bytes[CMSG_SPACE(sizeof(int))]; } control;
        struct address address;
        struct pollfd poll;
        fd_set set;
        struct timespec timeout;
        struct timeval select_timeout;
        sigset_t signals;
        struct sembuf operation;
        struct { long type; char text[8]; } message;
        struct flock lock;
        struct futex_waitv waiter;
        loff_t offset;
        uint64_t number;
        char path[8];
    } arguments;
    char received[256];
} *s;

static char payload[BIG];

static inline char state_in(int stat_fd) {
    char text[512] = "";
    MUST(pread(stat_fd, text, sizeof text - 1, 0));
    return strrchr(text, ')')[2];
}

// Only the condition decides when this ends. The limit is there so that a failure does.
#define UNTIL(condition) \
    for (time_t began = time(NULL); !(condition); usleep(50)) \
        if (time(NULL) > began + 200) printf(" never: %s\n", #condition), exit(1)

static inline short events_of(int fd, short wanted) {
    struct pollfd entry = {fd, wanted};
    poll(&entry, 1, 0);
    return entry.revents;
}

// Loopback's packets may be handled later than they are sent, but on one processor they stay in
// order. So after each echo, one more round of packets and answers has been dealt with.
static inline void flush_loopback(void) {
    for (char round = 0, byte; round < 3; round++) MUST(write(s->echo, "", 1)), MUST(read(s->echo, &byte, 1));
}

// Linux shows `S` a moment early, and may preempt a thread in that moment. Then its `syscall` file
// says "running", or makes the reader wait until the thread has left the run queue.
static inline bool is_caller_asleep(void) {
    char first = 0;
    return state_in(s->caller_stat) == 'S' && (pread(SYSCALL_FD, &first, 1, 0) < 1 || first != 'r');
}

// Waits until the call has returned, or its thread is asleep in it. Between `has_begun` and
// `has_returned` that thread can sleep nowhere else, and whoever wakes it changes its state at once.
static inline bool has_returned(void) {
    flush_loopback();
    UNTIL(s->has_begun && (is_caller_asleep() || s->has_returned));
    return s->has_returned;
}
