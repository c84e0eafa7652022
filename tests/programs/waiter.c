// Waits that a test can't put to the real machine, because they are timed, or meet a fault.
// `waiter PART` exits with 1 if it sees what Linux wouldn't show.
#include "sockets.h"

#include <linux/futex.h>
#include <mqueue.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/sendfile.h>
#include <sys/timerfd.h>
#include <time.h>

#define CHECK(condition) ((condition) || (fprintf(stderr, "line %d: not %s\n", __LINE__, #condition), exit(1), 0))

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void in_threads(long count, void *(*work)(void *)) {
    pthread_t threads[count];
    for (long i = 0; i < count; i++) pthread_create(&threads[i], NULL, work, (void *)i);
    for (long i = 0; i < count; i++) pthread_join(threads[i], NULL);
}

static void *wait_two_seconds(void *way) {
    struct timespec span = {2};
    int ends[2], word = 0;
    socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
    setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){2}, sizeof(struct timeval));
    long start = now_us();
    switch ((long)way) {
    case 0: poll(NULL, 0, 2000); break;
    case 1: select(0, NULL, NULL, NULL, &(struct timeval){2}); break;
    case 2: epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 2000); break;
    case 3: sigtimedwait(&(sigset_t){0}, NULL, &span); break;
    case 4: syscall(SYS_futex, &word, FUTEX_WAIT, 0, &span); break;
    case 5: semtimedop(semget(IPC_PRIVATE, 1, 0600), &(struct sembuf){0, -1}, 1, &span); break;
    case 6: recv(ends[0], &word, 1, 0); break;
    case 7: nanosleep(&span, NULL); break;
    }
    long late_us = now_us() - start - 2000000;
    CHECK(0 <= late_us && late_us < 1000);
    return NULL;
}

static int calendar_timer(long seconds, int flags) {
    int fd = timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK);
    MUST(timerfd_settime(fd, TFD_TIMER_ABSTIME | flags, &(struct itimerspec){{0}, {time(NULL) + seconds}}, NULL));
    return fd;
}

// The calendar is half a minute behind from the third second to the sixth.
static void steps(void) {
    uint64_t expiries;
    int expired = calendar_timer(1, 0), cancelled = calendar_timer(1000, TFD_TIMER_CANCEL_ON_SET);
    sleep(4);
    CHECK(read(expired, &expiries, 8) == 8 && expiries == 1);
    sleep(4);
    CHECK(read(cancelled, &expiries, 8) == -1 && errno == ECANCELED);
    CHECK(read(cancelled, &expiries, 8) == -1 && errno == EAGAIN);
}

static void *sleep_with_slack(void *unused) {
    // A thread's default is the slack that it was born with.
    prctl(PR_SET_TIMERSLACK, 0);
    long start = now_us();
    usleep(1000);
    long took_us = now_us() - start;
    CHECK(100000 < took_us && took_us <= 101000);
    return unused;
}

// The send takes many times its timeout, but no piece of it waits that long.
static void slow_reader(void) {
    static char bytes[4 << 20];
    int ends[2];
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    MUST(setsockopt(ends[0], SOL_SOCKET, SO_SNDTIMEO, &(struct timeval){1}, sizeof(struct timeval)));
    if (fork() == 0) {
        for (close(ends[0]); read(ends[1], bytes, sizeof bytes) > 0;) usleep(500000);
        exit(0);
    }
    CHECK(send(ends[0], bytes, sizeof bytes, 0) == sizeof bytes);
    int file = memfd_create("sent", 0);
    MUST(ftruncate(file, sizeof bytes));
    CHECK(sendfile(ends[0], file, NULL, sizeof bytes) == sizeof bytes);
}

// Each of these gives to the oldest waiter, and the last is a wait that a stop would interrupt.
enum { FUTEX, SEMAPHORE, MESSAGE, MQ, EPOLL, QUEUES = EPOLL };
static int *word, semaphore, queue, mq;

static void open_queues(void) {
    int fd = MUST(open("word", O_RDWR | O_CREAT, 0600));
    MUST(ftruncate(fd, 4096));
    word = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    semaphore = MUST(semget(1, 1, IPC_CREAT | 0600)), queue = MUST(msgget(1, IPC_CREAT | 0600));
    mq = MUST(mq_open("/queue", O_RDWR | O_CREAT, 0600, &(struct mq_attr){.mq_maxmsg = 1, .mq_msgsize = 8}));
}

static void *take(void *way) {
    long message[2];
    switch ((long)way) {
    case FUTEX: CHECK(syscall(SYS_futex, word, FUTEX_WAIT, 0, NULL) == 0); break;
    case SEMAPHORE: CHECK(semop(semaphore, &(struct sembuf){0, -1}, 1) == 0); break;
    case MESSAGE: CHECK(msgrcv(queue, message, 8, 0, 0) == 8); break;
    case MQ: CHECK(mq_receive(mq, (char *)message, 8, NULL) == 1); break;
    case EPOLL: CHECK(epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, 10000) == 0); break;
    }
    return NULL;
}

static void give_one_of_each(void) {
    CHECK(syscall(SYS_futex, word, FUTEX_WAKE, 1) == 1);
    MUST(semop(semaphore, &(struct sembuf){0, 1}, 1));
    MUST(msgsnd(queue, (long[2]){1}, 8, 0));
    MUST(mq_send(mq, "", 1, 0));
}

// Starts at the first second, behind a process that is paused from the second to the fifth.
static void rival(void) {
    pid_t child = fork();
    if (child == 0) in_threads(QUEUES, take), exit(0);
    sleep(2), give_one_of_each(), sleep(1);
    int status;
    CHECK(waitpid(child, &status, WNOHANG) == child && status == 0);
    sleep(2), give_one_of_each();
}

int main(int count, char **words) {
    CHECK(count == 2);
    if (!strcmp(words[1], "timeouts")) in_threads(8, wait_two_seconds);
    else if (!strcmp(words[1], "steps")) steps();
    else if (!strcmp(words[1], "slack")) prctl(PR_SET_TIMERSLACK, 100000000), in_threads(1, sleep_with_slack);
    else if (!strcmp(words[1], "slow_reader")) slow_reader();
    else if (!strcmp(words[1], "paused")) open_queues(), in_threads(QUEUES + 1, take);
    else open_queues(), rival();
}
