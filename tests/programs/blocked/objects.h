// The things that a call can wait for. Each is set up so that a call on it blocks.
#pragma once

#include "stage.h"

struct object {
    const char *name;
    int offers;
    void (*set_up)(void);
    // Gives some of what the call waits for, by way of `peer`. Returns whether to go on giving.
    bool (*give)(void);
    int (*reconfigure)(void);
    int (*remove)(void);
    // A number that shows who has what was given.
    int (*observe)(void);
};

static const struct timeval long_timeval = {LONG_S};

static int set_timeouts(void) {
    return setsockopt(s->fd, SOL_SOCKET, SO_RCVTIMEO, &long_timeval, sizeof long_timeval)
           ?: setsockopt(s->fd, SOL_SOCKET, SO_SNDTIMEO, &long_timeval, sizeof long_timeval);
}

static void fill(void) {
    int flags = fcntl(s->fd, F_GETFL);
    fcntl(s->fd, F_SETFL, flags | O_NONBLOCK);
    while (write(s->fd, payload, 4096) > 0) {}
    fcntl(s->fd, F_SETFL, flags);
}

static bool give_byte(void) { return write(s->peer, "x", 1) == 1 && ++s->drained < 4; }

static bool drain(void) {
    static char sink[BIG];
    long before = s->drained;
    for (long got; events_of(s->peer, POLLIN) & POLLIN && (got = read(s->peer, sink, BIG)) > 0;) s->drained += got;
    return s->drained > before;
}

// Pipes and terminals.

static void empty_pipe(void) { int ends[2]; MUST(pipe(ends)); s->fd = ends[0], s->peer = ends[1]; }
static void roomy_pipe(void) { int ends[2]; MUST(pipe(ends)); s->fd = ends[1], s->peer = ends[0], s->length = BIG; }
static void full_pipe(void) { roomy_pipe(), fill(), s->length = 8; }
static int grow_pipe(void) { return fcntl(s->peer, F_SETPIPE_SZ, 1 << 17); }

static void terminal(void) {
    s->peer = MUST(posix_openpt(O_RDWR | O_NOCTTY));
    MUST(unlockpt(s->peer));
    s->fd = MUST(open(ptsname(s->peer), O_RDWR | O_NOCTTY));
}

// A worker of the kernel's carries what is typed, and a poll that finds nothing waits for that worker.
static int with_slave(int (*act)(int)) {
    int slave = s->peer < 0 ? -1 : open(ptsname(s->peer), O_RDWR | O_NOCTTY), result = slave < 0 ? -1 : act(slave);
    return close(slave), result;
}

static int flush_typing(int slave) { return events_of(slave, POLLIN); }
static int restart_output(int slave) { return tcflow(slave, TCOON); }
static bool type_line(void) { return write(s->peer, "x\n", 2), with_slave(flush_typing), false; }
static bool type_key(void) { bool goes_on = give_byte(); return with_slave(flush_typing), goes_on; }
static bool let_output_flow(void) { return with_slave(restart_output), false; }

static int make_raw(int least_bytes) {
    struct termios settings;
    if (tcgetattr(s->peer, &settings)) return -1;
    cfmakeraw(&settings), settings.c_cc[VMIN] = least_bytes;
    return tcsetattr(s->peer, TCSANOW, &settings);
}

static int want_one_key(void) { return make_raw(1); }
static void raw_terminal(void) { terminal(), MUST(make_raw(3)), type_key(); }
static void stopped_terminal(void) { terminal(), MUST(tcflow(s->fd, TCOOFF)); }

// Sockets.

static void local_pair(int type) { int ends[2]; MUST(socketpair(AF_UNIX, type, 0, ends)); s->fd = ends[0], s->peer = ends[1]; }
static void unix_stream(void) { local_pair(SOCK_STREAM); }
static void unix_timed(void) { unix_stream(), set_timeouts(); }
static void unix_roomy(void) { unix_stream(), s->length = BIG; }
static void unix_full(void) { unix_stream(), fill(); }
static void unix_datagram(void) { local_pair(SOCK_DGRAM); }
static void unix_datagram_full(void) { unix_datagram(), fill(); }
static void unix_packets(void) { local_pair(SOCK_SEQPACKET); }
static void tcp(void) { tcp_pair(&s->fd, &s->peer), set(s->peer, SOL_TCP, TCP_NODELAY, 1); }
static void tcp_timed(void) { tcp(), set_timeouts(); }
static int raise_low_water(void) { return set(s->fd, SOL_SOCKET, SO_RCVLOWAT, 2); }

static void tcp_narrow(void) {
    tcp(), s->length = BIG;
    set(s->fd, SOL_SOCKET, SO_SNDBUF, 65536), set(s->peer, SOL_SOCKET, SO_RCVBUF, 65536);
}

// TCP may wait for a timer of its own, so a pause in the data doesn't mean that it has ended.
static bool drain_tcp(void) { return drain(), s->peer >= 0; }

static void tcp_lingering(void) {
    tcp_narrow();
    MUST(send(s->fd, payload, BIG, MSG_DONTWAIT));
    MUST(setsockopt(s->fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, LONG_S}, sizeof(struct linger)));
}

static void udp(void) {
    s->fd = bound("127.0.0.1", SOCK_DGRAM), s->peer = bound("127.0.0.1", SOCK_DGRAM);
    struct address near = name_of(s->fd), far = name_of(s->peer);
    MUST(connect(s->fd, ADDRESS(far))), MUST(connect(s->peer, ADDRESS(near)));
}

static int dissolve(void) { return connect(s->fd, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)); }

static void listen_on(int fd) { MUST(listen(s->fd = fd, 0)); s->address = name_of(fd); }
static void tcp_listener(void) { listen_on(bound("127.0.0.1", SOCK_STREAM)); }
static void tcp_timed_listener(void) { tcp_listener(), set_timeouts(); }
static int remove_path(void) { return unlink("path"); }

static void unix_listener(void) {
    int fd = socket(AF_UNIX, SOCK_STREAM, 0);
    MUST(bind(fd, (void *)&(struct sockaddr_un){AF_UNIX, "path"}, sizeof(struct sockaddr_un)));
    listen_on(fd);
}

static bool dial(void) {
    int fd = socket(s->address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK, 0);
    // Out of the way of the descriptor that the call returns.
    int moved = fcntl(fd, F_DUPFD, 40);
    return close(fd), connect(moved, ADDRESS(s->address)), false;
}

static void fill_backlog(void) {
    dial(), await(s->fd, POLLIN);
    s->peer = s->fd, s->fd = socket(s->address.storage.ss_family, SOCK_STREAM, 0);
}

// Whatever is done to its listener reaches a TCP client only when its SYN is repeated, so nothing is.
static void tcp_busy_listener(void) { tcp_listener(), fill_backlog(), s->peer = -1; }
static void unix_busy_listener(void) { unix_listener(), fill_backlog(); }
static bool take_caller(void) { return events_of(s->peer, POLLIN) & POLLIN && accept(s->peer, NULL, NULL) < 0; }
static int lengthen_backlog(void) { return listen(s->peer, 5); }

// Files of events.

static void counter(void) { s->peer = dup(s->fd = MUST(eventfd(0, 0))); }
static bool count_up(void) { return eventfd_write(s->peer, 7), false; }
static void full_counter(void) { counter(), eventfd_write(s->fd, -2); }
static bool count_down(void) { return events_of(s->peer, POLLIN) & POLLIN && eventfd_read(s->peer, &(eventfd_t){0}); }
static void timer(void) { s->peer = dup(s->fd = MUST(timerfd_create(CLOCK_MONOTONIC, 0))); }
static int postpone(void) { return timerfd_settime(s->peer, 0, &(struct itimerspec){{0}, {LONG_S}}, NULL); }

static bool expire(void) {
    if (timerfd_settime(s->peer, 0, &(struct itimerspec){{0}, {0, 1}}, NULL)) return false;
    UNTIL(s->has_returned || events_of(s->peer, POLLIN));
    return false;
}

static sigset_t only(int number) { sigset_t set; return sigemptyset(&set), sigaddset(&set, number), set; }
static int watch_signal(int fd, int number) { sigset_t set = only(number); return signalfd(fd, &set, 0); }
static void signal_file(void) { s->peer = dup(s->fd = MUST(watch_signal(-1, SIGUSR2))); }
static int watch_other_signal(void) { return s->peer < 0 ? 0 : watch_signal(s->peer, SIGPROF); }
static bool send_awaited_signal(void) { return kill(s->pid, SIGUSR2), false; }

static void plain_file(void) { s->peer = MUST(open("path", O_RDWR | O_CREAT, 0600)); }
static void watched_file(void) { plain_file(), MUST(inotify_add_watch(s->fd = inotify_init(), "path", IN_MODIFY)); }
static int stop_watching(void) { return inotify_rm_watch(s->fd, 1); }
static void aio_context(void) { plain_file(), MUST(syscall(SYS_io_setup, 1, &s->aio)); }
static int destroy_aio(void) { return syscall(SYS_io_destroy, s->aio); }

static bool submit_read(void) {
    struct iocb request = {.aio_lio_opcode = IOCB_CMD_PREAD, .aio_fildes = s->peer};
    return syscall(SYS_io_submit, s->aio, 1, &(struct iocb *){&request}), false;
}

// Locks, leases and FIFOs.

static void flocked_file(void) { plain_file(), s->fd = open("path", O_RDWR), MUST(flock(s->peer, LOCK_EX)); }
static int lock_peer(int type) { return fcntl(s->peer, F_OFD_SETLK, &(struct flock){type}); }
static void locked_file(void) { plain_file(), s->fd = open("path", O_RDWR), MUST(lock_peer(F_WRLCK)); }
static bool unlock(void) { return flock(s->peer, LOCK_UN), lock_peer(F_UNLCK), false; }
static int lock_in_the_way(void) { struct flock lock = {F_WRLCK}; return fcntl(s->peer, F_OFD_GETLK, &lock) ?: lock.l_type; }
static void leased_file(void) { plain_file(), MUST(fcntl(s->peer, F_SETLEASE, F_WRLCK)); }
static bool give_up_lease(void) { return fcntl(s->peer, F_SETLEASE, F_UNLCK), false; }
static void fifo(void) { MUST(mkfifo("path", 0600)); }
static bool open_and_leave(void) { return close(open("path", O_RDWR)), false; }

// Futexes, and the objects of System V and POSIX. What these give is counted.

static bool wake(void) {
    s->word = 1;
    return printf(" woke %ld", syscall(SYS_futex, &s->word, FUTEX_WAKE, 1)), false;
}

static void owned_futex(void) { s->word = s->pid; }
static bool unlock_futex(void) { return syscall(SYS_futex, &s->word, FUTEX_UNLOCK_PI), false; }

static void semaphore(void) { s->ipc = MUST(semget(IPC_PRIVATE, 1, 0600)); }
static bool post(void) { return semop(s->ipc, &(struct sembuf){0, 1}, 1), false; }
static int set_semaphore(void) { return semctl(s->ipc, 0, SETVAL, 3); }
static int remove_semaphore(void) { return semctl(s->ipc, 0, IPC_RMID); }
static int value_and_waiters(void) { return semctl(s->ipc, 0, GETVAL) * 10 + semctl(s->ipc, 0, GETNCNT); }

static bool send_message(void) { return msgsnd(s->ipc, (long[]){1, 'x'}, 8, IPC_NOWAIT), false; }
static bool take_message(void) { return msgrcv(s->ipc, (long[2]){0}, 8, 0, IPC_NOWAIT), false; }
static int remove_queue(void) { return msgctl(s->ipc, IPC_RMID, NULL); }
static int queued_messages(void) { struct msqid_ds status; return msgctl(s->ipc, IPC_STAT, &status) ?: (int)status.msg_qnum; }

static int resize_queue(int bytes) {
    struct msqid_ds status;
    return msgctl(s->ipc, IPC_STAT, &status) ?: (status.msg_qbytes = bytes, msgctl(s->ipc, IPC_SET, &status));
}

static int grow_queue(void) { return resize_queue(64); }
static void empty_queue(void) { s->ipc = MUST(msgget(IPC_PRIVATE, 0600)); }
static void full_queue(void) { empty_queue(), MUST(resize_queue(8)), send_message(); }

static void empty_mq(void) {
    char name[32];
    sprintf(name, "/blocked-%d", s->pid);
    s->fd = MUST(mq_open(name, O_RDWR | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 8}));
    s->peer = MUST(mq_open(name, O_RDWR | O_NONBLOCK)), mq_unlink(name);
}

static bool send_to_mq(void) { return mq_send(s->peer, "x", 1, 0), false; }
static bool take_from_mq(void) { return mq_receive(s->peer, (char[8]){0}, 8, NULL), false; }
static void full_mq(void) { empty_mq(), send_to_mq(); }
static int messages_in_mq(void) { struct mq_attr status; return mq_getattr(s->peer, &status) ?: status.mq_curmsgs; }

// A child.

static void child(void) {
    pid_t pid = MUST(fork());
    if (pid == 0) for (prctl(PR_SET_PDEATHSIG, SIGKILL); getppid() == s->pid;) pause();
    if (pid == 0) _exit(0);
    s->child = pid, s->fd = MUST(syscall(SYS_pidfd_open, pid, 0)), s->second = dup(s->fd);
}

static bool end_child(void) {
    kill(s->child, SIGKILL);
    if (getpid() == s->pid) waitid(P_PID, s->child, &(siginfo_t){0}, WEXITED | WNOWAIT);
    else poll(&(struct pollfd){s->second, POLLIN}, 1, -1);
    return false;
}

static int move_child(void) { return setpgid(s->child, 0); }

enum { INPUT = READ | READY_IN, OUTPUT = WRITE | READY_OUT };

static const struct object objects[] = {
    {"empty_pipe", INPUT | PIPE | STREAM, empty_pipe, give_byte, grow_pipe},
    {"roomy_pipe", WRITE | STREAM, roomy_pipe, drain, grow_pipe},
    {"full_pipe", OUTPUT | PIPE | STREAM, full_pipe, drain, grow_pipe},
    {"terminal", INPUT, terminal, type_line, want_one_key},
    {"raw_terminal", INPUT, raw_terminal, type_key, want_one_key},
    {"stopped_terminal", OUTPUT, stopped_terminal, let_output_flow},
    {"unix_stream", INPUT | SOCKET | STREAM, unix_stream, give_byte, raise_low_water},
    {"unix_timed", READ | SOCKET | STREAM, unix_timed, give_byte},
    {"unix_roomy", WRITE | SOCKET | STREAM, unix_roomy, drain},
    {"unix_full", OUTPUT | SOCKET | STREAM | LOCAL, unix_full, drain},
    {"unix_datagram", INPUT | SOCKET | DATAGRAM, unix_datagram, give_byte, dissolve},
    {"unix_datagram_full", OUTPUT | SOCKET | DATAGRAM | LOCAL, unix_datagram_full, drain},
    {"unix_packets", READ | SOCKET | DATAGRAM, unix_packets, give_byte},
    {"tcp", INPUT | SOCKET | STREAM, tcp, give_byte},
    {"tcp_timed", READ | SOCKET | STREAM, tcp_timed, give_byte},
    {"tcp_narrow", WRITE | SOCKET | STREAM, tcp_narrow, drain_tcp},
    {"tcp_lingering", LINGER, tcp_lingering, drain_tcp},
    {"udp", INPUT | SOCKET | DATAGRAM, udp, give_byte, dissolve},
    {"tcp_listener", ACCEPT | READY_IN | SOCKET, tcp_listener, dial},
    {"tcp_timed_listener", ACCEPT | SOCKET, tcp_timed_listener, dial},
    {"unix_listener", ACCEPT | READY_IN | SOCKET, unix_listener, dial, NULL, remove_path},
    {"tcp_busy_listener", CONNECT | SOCKET, tcp_busy_listener},
    {"unix_busy_listener", CONNECT | SOCKET, unix_busy_listener, take_caller, lengthen_backlog, remove_path},
    {"counter", INPUT, counter, count_up},
    {"full_counter", OUTPUT, full_counter, count_down},
    {"timer", READ, timer, expire, postpone},
    {"signal_file", INPUT, signal_file, send_awaited_signal, watch_other_signal},
    {"watched_file", READ, watched_file, give_byte, stop_watching},
    {"aio_context", AIO, aio_context, submit_read, NULL, destroy_aio},
    {"flocked_file", FLOCK, flocked_file, unlock, NULL, remove_path},
    {"locked_file", LOCK, locked_file, unlock, NULL, remove_path, lock_in_the_way},
    {"leased_file", OPEN | LEASE, leased_file, give_up_lease, NULL, remove_path},
    {"fifo", OPEN, fifo, open_and_leave, NULL, remove_path},
    {"futex", FUTEX, NULL, wake},
    {"owned_futex", PI_FUTEX, owned_futex, unlock_futex},
    {"semaphore", SEMAPHORE | HANDOFF, semaphore, post, set_semaphore, remove_semaphore, value_and_waiters},
    {"empty_queue", MSG_IN | HANDOFF, empty_queue, send_message, grow_queue, remove_queue, queued_messages},
    {"full_queue", MSG_OUT, full_queue, take_message, grow_queue, remove_queue, queued_messages},
    {"empty_mq", MQ_IN | READY_IN | HANDOFF, empty_mq, send_to_mq, NULL, NULL, messages_in_mq},
    {"full_mq", MQ_OUT | HANDOFF, full_mq, take_from_mq, NULL, NULL, messages_in_mq},
    {"child", CHILD | READY_IN, child, end_child, move_child},
    {"signal", SIGNAL, NULL, send_awaited_signal},
    {"time", TIME},
};
