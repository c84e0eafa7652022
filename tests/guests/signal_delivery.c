// Actions, masks, queues, and the calls that wait for signals.
#include "task.h"
#include <poll.h>
#include <sys/signalfd.h>

static void report(int signal, siginfo_t *info, void *context) {
    sigset_t now;
    sigprocmask(0, 0, &now);
    dprintf(1, "got %d code %d value %d ours %d masked %d\n", signal, info->si_code,
            info->si_code == SI_QUEUE ? info->si_int : 0, info->si_pid == getpid(), sigismember(&now, signal));
}

static void *take_one(void *unused) {
    sigset_t none;
    sigemptyset(&none);
    SEE(sigsuspend(&none));
    return 0;
}

int main(void) {
    sigset_t all, none, set;
    sigfillset(&all), sigemptyset(&none);
    sigprocmask(SIG_SETMASK, &none, 0);
    SEE(signal(SIGKILL, SIG_IGN));
    SEE(kill(getpid(), 65));
    SEE(sigprocmask(9, &all, 0));
    SEE(syscall(SYS_rt_sigprocmask, 0, 0, 0, 4));
    SEE(syscall(SYS_tgkill, getpid(), 0, 0));
    int signals[] = {SIGRTMIN + 1, SIGRTMIN, SIGUSR2, SIGSYS, SIGUSR1};
    for (int i = 0; i < 5; i++) handle(signals[i], report, 0);
    kill(getpid(), SIGUSR1), raise(SIGUSR1), raise(SIGSYS);

    sigprocmask(SIG_SETMASK, &all, 0);
    sigprocmask(0, 0, &set), SEE(sigismember(&set, SIGKILL));
    for (int i = 0; i < 10; i++) sigqueue(getpid(), signals[i % 5], (union sigval){i});
    sigpending(&set), SEE(*(long *)&set);
    sigprocmask(SIG_SETMASK, &none, 0);

    handle(SIGUSR1, report, SA_NODEFER | SA_RESETHAND), raise(SIGUSR1);
    SEE(signal(SIGUSR1, SIG_DFL) == SIG_DFL);
    mask(SIG_BLOCK, SIGUSR1), raise(SIGUSR1), signal(SIGUSR1, SIG_IGN);
    sigpending(&set), SEE(*(long *)&set);

    mask(SIG_BLOCK, SIGUSR2), raise(SIGUSR2);
    SEE(sigsuspend(&none));
    sigprocmask(0, 0, &set), SEE(sigismember(&set, SIGUSR2));
    pthread_t thread;
    pthread_create(&thread, 0, take_one, 0), kill(getpid(), SIGUSR2), pthread_join(thread, 0);
    raise(SIGUSR2);
    SEE(ppoll(0, 0, 0, &none));

    set = only(SIGUSR2);
    SEE(sigtimedwait(&set, 0, &(struct timespec){0, 1000}));
    raise(SIGUSR2), SEE(sigtimedwait(&set, 0, &(struct timespec){0, 0}));

    struct signalfd_siginfo infos[2];
    struct pollfd ready = {signalfd(-1, &set, SFD_NONBLOCK), POLLIN};
    SEE(read(ready.fd, infos, sizeof infos)), SEE(read(ready.fd, infos, 1)), SEE(poll(&ready, 1, 0));
    sigqueue(getpid(), SIGUSR2, (union sigval){7});
    SEE(poll(&ready, 1, 0)), SEE(read(ready.fd, infos, sizeof infos));
    SEE(infos->ssi_signo), SEE(infos->ssi_int), SEE(infos->ssi_pid == getpid());
    if (fork() == 0) usleep(1000), _exit(kill(getppid(), SIGUSR2));
    SEE(poll(&ready, 1, -1)), wait(0);
    SEE(signalfd(1, &set, 0));
}
