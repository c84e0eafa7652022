// Actions, masks, queues, and the calls that wait for signals.
#include "task.h"
#include <poll.h>
#include <sys/signalfd.h>

static void describe(int signal, siginfo_t *info, void *context) {
    sigset_t now;
    sigprocmask(0, 0, &now);
    printf("got %d code %d value %d ours %d masked %d\n", signal, info->si_code,
            info->si_code == SI_QUEUE ? info->si_int : 0, info->si_pid == getpid(), sigismember(&now, signal));
}

static void *take_one(void *unused) {
    sigset_t none;
    sigemptyset(&none);
    SHOW(sigsuspend(&none));
    return 0;
}

// Stands by with SIGTERM unblocked, and sends it once the main thread is waiting for it.
static void *terminate_waiter(void *unused) {
    char path[64], state[256] = "";
    mask(SIG_UNBLOCK, SIGTERM);
    sprintf(path, "/proc/self/task/%d/stat", getpid());
    for (int file; !strstr(state, ") S "); close(file)) usleep(1000), read(file = open(path, O_RDONLY), state, 255);
    return (void *)(long)kill(getpid(), SIGTERM);
}

int main(void) {
    sigset_t all, none, set;
    sigfillset(&all), sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, 0);
    SHOW(signal(SIGKILL, SIG_IGN));
    SHOW(kill(getpid(), 65));
    SHOW(sigprocmask(9, &all, 0));
    SHOW(syscall(SYS_rt_sigprocmask, 0, 0, 0, 4));
    SHOW(syscall(SYS_tgkill, getpid(), 0, 0));
    int signals[] = {SIGRTMIN + 1, SIGRTMIN, SIGUSR2, SIGSYS, SIGUSR1};
    for (int i = 0; i < 5; i++) handle(signals[i], describe, 0);
    kill(getpid(), SIGUSR1), raise(SIGUSR1), raise(SIGSYS);

    sigprocmask(SIG_SETMASK, &all, 0);
    sigprocmask(0, 0, &set), SHOW(sigismember(&set, SIGKILL));
    for (int i = 0; i < 10; i++) sigqueue(getpid(), signals[i % 5], (union sigval){i});
    sigpending(&set), SHOW(*(long *)&set);
    sigprocmask(SIG_SETMASK, &none, 0);

    handle(SIGUSR1, describe, SA_NODEFER | SA_RESETHAND), raise(SIGUSR1);
    SHOW(signal(SIGUSR1, SIG_DFL) == SIG_DFL);
    mask(SIG_BLOCK, SIGUSR1), raise(SIGUSR1), signal(SIGUSR1, SIG_IGN);
    sigpending(&set), SHOW(*(long *)&set);

    mask(SIG_BLOCK, SIGUSR2), raise(SIGUSR2);
    SHOW(sigsuspend(&none));
    sigprocmask(0, 0, &set), SHOW(sigismember(&set, SIGUSR2));
    pthread_t thread;
    pthread_create(&thread, 0, take_one, 0), kill(getpid(), SIGUSR2), pthread_join(thread, 0);
    raise(SIGUSR2);
    SHOW(ppoll(0, 0, 0, &none));

    set = only(SIGUSR2);
    SHOW(sigtimedwait(&set, 0, &(struct timespec){0, 1000}));
    raise(SIGUSR2), SHOW(sigtimedwait(&set, 0, &(struct timespec){0, 0}));

    IN_CHILD(set = only(SIGTERM), mask(SIG_BLOCK, SIGTERM), pthread_create(&thread, 0, terminate_waiter, 0);
             SHOW(sigwaitinfo(&set, 0)));

    struct signalfd_siginfo infos[2];
    struct pollfd ready = {signalfd(-1, &set, SFD_NONBLOCK), POLLIN};
    SHOW(read(ready.fd, infos, sizeof infos)), SHOW(read(ready.fd, infos, 1)), SHOW(poll(&ready, 1, 0));
    sigqueue(getpid(), SIGUSR2, (union sigval){7});
    SHOW(poll(&ready, 1, 0)), SHOW(read(ready.fd, infos, sizeof infos));
    SHOW(infos->ssi_signo), SHOW(infos->ssi_int), SHOW(infos->ssi_pid == getpid());
    if (fork() == 0) usleep(1000), _exit(kill(getppid(), SIGUSR2));
    SHOW(poll(&ready, 1, -1)), wait(0);
    SHOW(signalfd(1, &set, 0));
}
