// Children: how they end, stop and go on; groups, sessions, orphans and pidfds.
#include "task.h"
#include <poll.h>

static pid_t idler(void) {
    pid_t child = fork();
    if (child == 0)
        for (;;) pause();
    return child;
}

static void see_waitid(int type, int id, int options) {
    siginfo_t info = {.si_pid = 1};
    SHOW(waitid(type, id, &info, options));
    printf("signo %d code %d status %d pid %d\n", info.si_signo, info.si_code, info.si_status, !!info.si_pid);
}

int main(void) {
    int status;
    SHOW(wait(0));
    SHOW(waitpid(-1, 0, 0x10));
    SHOW(waitid(P_ALL, 0, 0, WNOHANG));
    IN_CHILD(_exit(259));
    IN_CHILD(abort());

    pid_t child = idler();
    SHOW(waitpid(child, 0, WNOHANG));
    see_waitid(P_PID, child, WEXITED | WNOHANG);
    kill(child, SIGSTOP);
    see_waitid(P_PID, child, WSTOPPED | WNOWAIT);
    SHOW(waitpid(child, &status, WUNTRACED) == child), SHOW(status);
    SHOW(waitpid(child, 0, WUNTRACED | WNOHANG));
    kill(child, SIGCONT);
    SHOW(waitpid(child, &status, WCONTINUED) == child), SHOW(status);
    SHOW(setpgid(child, child));
    SHOW(getpgid(child) == child && getsid(child) == getsid(0));
    SHOW(waitpid(0, 0, WNOHANG));
    SHOW(kill(-child, SIGTERM));
    see_waitid(P_PGID, child, WEXITED | WNOWAIT);
    SHOW(kill(child, 0));
    SHOW(waitpid(-child, &status, 0) == child), SHOW(status);
    SHOW(kill(child, 0));

    child = idler();
    int pidfd = syscall(SYS_pidfd_open, child, 0);
    struct pollfd ended = {pidfd, POLLIN};
    SHOW(fcntl(pidfd, F_GETFD));
    SHOW(poll(&ended, 1, 0));
    SHOW(waitid(P_PIDFD, syscall(SYS_pidfd_open, child, O_NONBLOCK), 0, WEXITED));
    SHOW(syscall(SYS_pidfd_send_signal, pidfd, SIGKILL, 0, 0));
    SHOW(poll(&ended, 1, -1));
    see_waitid(P_PIDFD, pidfd, WEXITED);
    SHOW(syscall(SYS_pidfd_send_signal, pidfd, SIGKILL, 0, 0));

    IN_CHILD(SHOW(setsid() == getpid()), SHOW(setsid()), SHOW(setpgid(0, 0)), SHOW(setpgid(getppid(), 0)));
    IN_CHILD(signal(SIGCHLD, SIG_IGN); if (fork()) SHOW(wait(0)));
    IN_CHILD({
        prctl(PR_SET_CHILD_SUBREAPER, 1);
        int ready[2];
        pipe(ready);
        if (fork() == 0) {
            if (fork() == 0) prctl(PR_SET_PDEATHSIG, SIGUSR1), write(ready[1], "", 1), pause();
            read(ready[0], &status, 1);
            _exit(0);
        }
        int sum = 0;
        while (wait(&status) > 0) sum += status;
        SHOW(sum);
    });
    IN_CHILD({
        setsid();
        prctl(PR_SET_CHILD_SUBREAPER, 1);
        signal(SIGHUP, SIG_DFL);
        SHOW(raise(SIGTSTP));
        if ((child = fork()) == 0) {
            setsid();
            child = idler();
            setpgid(child, child);
            kill(child, SIGSTOP);
            waitpid(child, 0, WUNTRACED);
            _exit(0);
        }
        waitpid(child, 0, 0);
        wait(&status), SHOW(status);
    });

    mask(SIG_BLOCK, SIGCHLD);
    if ((child = fork()) == 0) _exit(3);
    sigset_t set = only(SIGCHLD);
    siginfo_t info;
    SHOW(sigwaitinfo(&set, &info));
    SHOW(info.si_pid == child && info.si_uid == getuid()), SHOW(info.si_code), SHOW(info.si_status);
    wait(0);
    SHOW(setsid() == getpid());
}
