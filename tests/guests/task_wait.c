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
    SEE(waitid(type, id, &info, options));
    dprintf(1, "signo %d code %d status %d pid %d\n", info.si_signo, info.si_code, info.si_status, !!info.si_pid);
}

int main(void) {
    int status;
    SEE(wait(0));
    SEE(waitpid(-1, 0, 0x10));
    SEE(waitid(P_ALL, 0, 0, WNOHANG));
    IN_CHILD("exit", _exit(259));
    IN_CHILD("abort", abort());

    pid_t child = idler();
    SEE(waitpid(child, 0, WNOHANG));
    see_waitid(P_PID, child, WEXITED | WNOHANG);
    kill(child, SIGSTOP);
    see_waitid(P_PID, child, WSTOPPED | WNOWAIT);
    SEE(waitpid(child, &status, WUNTRACED) == child), SEE(status);
    SEE(waitpid(child, 0, WUNTRACED | WNOHANG));
    kill(child, SIGCONT);
    SEE(waitpid(child, &status, WCONTINUED) == child), SEE(status);
    SEE(setpgid(child, child));
    SEE(getpgid(child) == child && getsid(child) == getsid(0));
    SEE(waitpid(0, 0, WNOHANG));
    SEE(kill(-child, SIGTERM));
    see_waitid(P_PGID, child, WEXITED | WNOWAIT);
    SEE(kill(child, 0));
    SEE(waitpid(-child, &status, 0) == child), SEE(status);
    SEE(kill(child, 0));

    child = idler();
    int pidfd = syscall(SYS_pidfd_open, child, 0);
    struct pollfd ended = {pidfd, POLLIN};
    SEE(fcntl(pidfd, F_GETFD));
    SEE(poll(&ended, 1, 0));
    SEE(waitid(P_PIDFD, syscall(SYS_pidfd_open, child, O_NONBLOCK), 0, WEXITED));
    SEE(syscall(SYS_pidfd_send_signal, pidfd, SIGKILL, 0, 0));
    SEE(poll(&ended, 1, -1));
    see_waitid(P_PIDFD, pidfd, WEXITED);
    SEE(syscall(SYS_pidfd_send_signal, pidfd, SIGKILL, 0, 0));

    IN_CHILD("session", SEE(setsid() == getpid()), SEE(setsid()), SEE(setpgid(0, 0)), SEE(setpgid(getppid(), 0)));
    IN_CHILD("ignored children", signal(SIGCHLD, SIG_IGN); if (fork()) SEE(wait(0)));
    IN_CHILD("subreaper", {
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
        SEE(sum);
    });
    IN_CHILD("orphaned group", {
        setsid();
        prctl(PR_SET_CHILD_SUBREAPER, 1);
        signal(SIGHUP, SIG_DFL);
        SEE(raise(SIGTSTP));
        if ((child = fork()) == 0) {
            setsid();
            child = idler();
            setpgid(child, child);
            kill(child, SIGSTOP);
            waitpid(child, 0, WUNTRACED);
            _exit(0);
        }
        waitpid(child, 0, 0);
        wait(&status), SEE(status);
    });

    mask(SIG_BLOCK, SIGCHLD);
    if ((child = fork()) == 0) _exit(3);
    sigset_t set = only(SIGCHLD);
    siginfo_t info;
    SEE(sigwaitinfo(&set, &info));
    SEE(info.si_pid == child && info.si_uid == getuid()), SEE(info.si_code), SEE(info.si_status);
    wait(0);
}
