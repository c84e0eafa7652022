// select, poll and their variants with a signal mask.
#include "guest.h"
#include <poll.h>
#include <sys/select.h>

static int ends[2], handled;

static void count(int signal) { handled++; }

static void polling(void) {
    struct pollfd set[] = {{ends[0], POLLIN}, {ends[1], POLLOUT | POLLWRNORM}, {-1, POLLIN, 7}, {99, 0},
                           {open("file", O_RDWR | O_CREAT, 0600), -1}, {open(".", O_PATH), POLLIN}};
    SHOW(poll(set, 6, -1));
    for (int i = 0; i < 6; i++) printf("%#x\n", set[i].revents);
    SHOW(poll(set, 1, 2));
    SHOW(poll(NULL, 0, 1));
    SHOW(syscall(SYS_poll, 8L, 1, 0));
    SHOW(syscall(SYS_poll, set, 1 << 30, 0));
    SHOW(ppoll(set, 1, &(struct timespec){0, 1000000000}, NULL));
    struct timespec left = {0, 2000000};
    SHOW(syscall(SYS_ppoll, set, 1, &left, NULL, 0L) ?: left.tv_nsec);
    if (fork() == 0) usleep(2000), _exit(write(ends[1], "a", 1) != 1);
    SHOW(poll(set, 1, -1));
    SHOW(read(ends[0], set, 1));
}

static void selecting(void) {
    fd_set in, out, exceptional;
    FD_ZERO(&in);
    FD_SET(ends[0], &in), FD_SET(ends[1], &in);
    out = exceptional = in;
    struct timeval left = {100, 0};
    SHOW(select(FD_SETSIZE, &in, &out, &exceptional, &left));
    printf("%d %d %d\n", FD_ISSET(ends[0], &in), FD_ISSET(ends[1], &out), FD_ISSET(ends[1], &exceptional));
    SHOW(left.tv_sec > 50);
    FD_SET(ends[0], &in);
    left = (struct timeval){0, 2000};
    SHOW(select(ends[0] + 1, &in, NULL, NULL, &left) ?: left.tv_usec + FD_ISSET(ends[0], &in));
    FD_SET(40, &in);
    SHOW(select(41, &in, NULL, NULL, &left));
    SHOW(select(40, &in, NULL, NULL, &left));
    SHOW(select(-1, NULL, NULL, NULL, &left));
    SHOW(syscall(SYS_select, 0, NULL, NULL, NULL, &(struct timeval){0, -1}));
}

static void masks(void) {
    sigset_t blocked, open, after;
    sigemptyset(&open), blocked = open, sigaddset(&blocked, SIGUSR1);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count, .sa_flags = SA_RESTART}, NULL);
    sigprocmask(SIG_BLOCK, &blocked, NULL);
    raise(SIGUSR1);
    SHOW(ppoll(&(struct pollfd){ends[1], POLLOUT}, 1, NULL, &open));
    SHOW(handled);
    SHOW(ppoll(NULL, 0, NULL, &open));
    raise(SIGUSR1);
    SHOW(pselect(0, NULL, NULL, NULL, &(struct timespec){0}, &open));
    SHOW(handled);
    sigprocmask(SIG_BLOCK, NULL, &after);
    SHOW(sigismember(&after, SIGUSR1));
    SHOW(syscall(SYS_ppoll, NULL, 0, NULL, &open, 4L));
}

int main(void) {
    MUST(pipe(ends));
    polling();
    selecting();
    masks();
    return 0;
}
