// What a process's settings and limits do, what its relatives share, and what /proc shows of it.
#include "files.h"
#include "task.h"
#include <linux/aio_abi.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <mqueue.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/sem.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>

static char text[1 << 16], path[64];

static char *named(const char *format, int number) { return sprintf(path, format, number), path; }
static char *zeros(long bytes, int flags) { return mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0); }
static void limit(int resource, long value) { MUST(setrlimit(resource, &(struct rlimit){value, value})); }

static char *contents(const char *name) {
    int fd = MUST(open(name, O_RDONLY));
    text[MUST(read(fd, text, sizeof text - 1))] = 0, close(fd);
    return text;
}

static void show_line(const char *name, const char *start, int bytes) {
    char *line = strstr(contents(name), start) ?: "missing";
    printf("%.*s\n", bytes ?: (int)strcspn(line, "\n"), line);
}

// Runs statements in a child, which then waits to be killed. Returns when they are done.
#define LINGERING(...) ({ \
    int ready[2]; \
    MUST(pipe(ready)); \
    pid_t child = MUST(fork()); \
    if (child == 0) __VA_ARGS__, close(ready[1]), pause(); \
    close(ready[1]), MUST(read(ready[0], text, 1)), child; \
})

static void titles(char *name) {
    pid_t child = LINGERING(strcpy(name, "worker"));
    printf("%s\n", contents(named("/proc/%d/cmdline", child)));
    kill(child, SIGKILL);
    int bytes = strlen(name) + 1;
    if (environ[0] == name + bytes) child = LINGERING(memset(name, 'x', bytes), strcpy(name + bytes, "y"));
    else child = 0;
    SHOW(!child || contents(named("/proc/%d/cmdline", child))[bytes] == 'y');
    if (child) kill(child, SIGKILL);
}

static void guarded(void) {
    for (int is_dumpable = 0; is_dumpable < 2; is_dumpable++) {
        pid_t child = LINGERING(prctl(PR_SET_DUMPABLE, is_dumpable));
        TRY(open(named("/proc/%d/environ", child), O_RDONLY)), TRY(open(named("/proc/%d/maps", child), O_RDONLY));
        TRY(open(named("/proc/%d/fd", child), O_RDONLY)), TRY(readlink(named("/proc/%d/cwd", child), text, 999));
        TRY(open(named("/proc/%d/status", child), O_RDONLY)), TRY(stat(named("/proc/%d/fd", child), &(struct stat){0}));
        TRY(open(named("/proc/%d/io", child), O_RDONLY)), TRY(readlink(named("/proc/%d/ns/net", child), text, 999));
        kill(child, SIGKILL);
    }
    prctl(PR_SET_DUMPABLE, 0);
    TRY(open("/proc/self/fd", O_RDONLY));
}

static void peak(void) {
    struct rusage usage;
    IN_CHILD(char *pages = zeros(32 << 20, 0); memset(pages, 1, 32 << 20); munmap(pages, 32 << 20);
             SHOW(getrusage(RUSAGE_SELF, &usage) ?: usage.ru_maxrss > 24000);
             SHOW(atol(strstr(contents("/proc/self/status"), "VmHWM:") + 6) > 24000));
    SHOW(getrusage(RUSAGE_CHILDREN, &usage) ?: usage.ru_maxrss > 24000);
}

static void locked_memory(void) {
    char *pages = zeros(1 << 20, 0);
    limit(RLIMIT_MEMLOCK, 8192);
    SHOW(mlock(pages, 1 << 20)), SHOW(mlock(pages, 8192)), SHOW(mlock(pages, 4096)), SHOW(mlock(pages + 8192, 1));
    SHOW(mlockall(MCL_CURRENT)), TRY(zeros(4096, MAP_LOCKED));
    show_line("/proc/self/status", "VmLck", 0);
    limit(RLIMIT_MEMLOCK, 0), SHOW(mlock(pages, 1));
}

static void details(void) {
    for (char *name = strtok(strdup("VmStk VmExe VmLib VmPTE SigQ NSsid Seccomp_filters"), " "); name; name = strtok(0, " "))
        show_line("/proc/self/status", name, strlen(name));
    const char *info = "/proc/self/fdinfo/%d";
    int counter = eventfd(26, 0), epoll = epoll_create1(0), watcher = inotify_init();
    sigset_t set = only(SIGUSR1);
    SHOW(atoi((strstr(contents(named(info, syscall(SYS_pidfd_open, getpid(), 0))), "Pid:") ?: "Pid:0") + 4) == getpid());
    show_line(named(info, counter), "eventfd-count", 0);
    show_line(named(info, signalfd(-1, &set, 0)), "sigmask", 0);
    show_line(named(info, timerfd_create(CLOCK_MONOTONIC, 0)), "clockid", 0);
    epoll_ctl(epoll, EPOLL_CTL_ADD, dup2(counter, 50), &(struct epoll_event){EPOLLIN, {.u64 = 7}});
    show_line(named(info, epoll), "tfd", 53);
    inotify_add_watch(watcher, ".", IN_CREATE), show_line(named(info, watcher), "inotify wd", 12);
    show_line(named(info, watcher), " mask:", 9);
}

static void notes(void) {
    int fd = open("/proc/self/oom_score_adj", O_WRONLY);
    SHOW(write(fd, "junk", 4)), SHOW(write(fd, "1001", 4)), SHOW(write(fd, "1000\n", 5));
    put("/proc/self/coredump_filter", "0x7");
    IN_CHILD(show("/proc/self/oom_score_adj"), show("/proc/self/oom_adj"), show("/proc/self/coredump_filter"));
}

static void shared_by_clone(void) {
    int set = MUST(semget(IPC_PRIVATE, 1, 0600)), fd = open("locked", O_RDWR | O_CREAT, 0600);
    IN_CHILD(if (!syscall(SYS_clone, CLONE_SYSVSEM | SIGCHLD, 0, 0, 0, 0)) semop(set, &(struct sembuf){0, 1, SEM_UNDO}, 1), _exit(0);
             wait(0), SHOW(semctl(set, 0, GETVAL)));
    SHOW(semctl(set, 0, GETVAL)), semctl(set, 0, IPC_RMID);
    MUST(lockf(fd, F_LOCK, 0));
    if (!syscall(SYS_clone, CLONE_FILES | SIGCHLD, 0, 0, 0, 0)) SHOW(lockf(fd, F_TLOCK, 0)), _exit(0);
    wait(0);
    IN_CHILD(SHOW(lockf(fd, F_TLOCK, 0)));
}

static void queues(void) {
    mqd_t queue = MUST(mq_open(named("/corners%d", getpid()), O_CREAT | O_RDWR, 0600, &(struct mq_attr){0, 1, 8}));
    mq_unlink(path), mq_send(queue, "abc", 3, 0);
    printf("%.*s", (int)SHOW(read(queue, text, 999)), text), SHOW(read(queue, text, 999));
    SHOW(syscall(SYS_mq_notify, -1, &(struct sigevent){.sigev_notify = 99}));
    limit(RLIMIT_MSGQUEUE, 0), TRY(mq_open(path, O_CREAT | O_RDWR, 0600, 0)), mq_unlink(path);
}

static void refusals(void) {
    struct sock_filter unset[] = {BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 1, 0), BPF_STMT(BPF_ST, 3), BPF_STMT(BPF_LD | BPF_MEM, 3),
                                  BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    aio_context_t context = 0;
    struct iocb request = {.aio_fildes = open("data", O_RDWR | O_CREAT, 0600), .aio_buf = (long)text, .aio_nbytes = 9, .aio_rw_flags = 1 << 30};
    SHOW(prctl(PR_SET_NO_NEW_PRIVS, 1, 1, 0, 0)), SHOW(prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 1)), SHOW(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    SHOW(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, unset}));
    SHOW(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){3, unset + 1}));
    MUST(syscall(SYS_io_setup, 8, &context));
    SHOW(syscall(SYS_io_submit, context, 1, &(struct iocb *){&request})), SHOW(syscall(SYS_io_cancel, context, 0, 0));
    TRY(timerfd_create(CLOCK_REALTIME_ALARM, 0));
    SHOW(syscall(SYS_clock_nanosleep, CLOCK_THREAD_CPUTIME_ID, 0, &(struct timespec){0, 1}, 0));
    SHOW(fcntl(open("/proc/cpuinfo", O_RDONLY), F_SETFL, O_NOATIME));
    SHOW(mincore(zeros(4096, 0), -4096, (void *)text));
}

static void errno_of_zero(void) {
    struct sock_filter code[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getsid, 0, 1),
                                 BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, code});
    SHOW(getsid(0));
}

// Linux may be late, but then it counts more.
static void overruns(void) {
    sigset_t set = only(SIGRTMIN);
    timer_t timer;
    siginfo_t info;
    mask(SIG_BLOCK, SIGRTMIN);
    MUST(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGRTMIN}, &timer));
    timer_settime(timer, 0, &(struct itimerspec){{0, 100000}, {0, 100000}}, 0);
    usleep(950), sigwaitinfo(&set, &info);
    SHOW(info.si_overrun >= 8 && timer_getoverrun(timer) == info.si_overrun);
}

// Each timer has a place of its own in the queue, even for a signal that is pending, or beyond the limit.
static void timers_with_one_signal(void) {
    for (int signal = SIGUSR1; signal <= SIGRTMIN; signal += SIGRTMIN - SIGUSR1) {
        sigset_t set = only(signal);
        siginfo_t info;
        timer_t timers[2];
        int sum = 0;
        mask(SIG_BLOCK, signal), kill(getpid(), signal);
        for (int i = 0; i < 2; i++)
            MUST(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = signal, .sigev_value.sival_int = 1 + i}, timers + i));
        if (signal == SIGRTMIN) limit(RLIMIT_SIGPENDING, 1);
        for (int i = 0; i < 2; i++) timer_settime(timers[i], 0, &(struct itimerspec){.it_value.tv_nsec = 1000}, 0);
        usleep(1000);
        for (int i = 0; i < 3; i++) MUST(sigtimedwait(&set, &info, &(struct timespec){20})), sum += info.si_code == SI_TIMER ? info.si_int : 0;
        SHOW(sum);
    }
}

static void sigio_for_a_full_queue(void) {
    sigset_t set = only(SIGIO);
    int ends[2];
    mask(SIG_BLOCK, SIGIO), mask(SIG_BLOCK, SIGRTMIN), limit(RLIMIT_SIGPENDING, 0), MUST(pipe(ends));
    fcntl(ends[0], F_SETOWN, getpid()), fcntl(ends[0], F_SETSIG, SIGRTMIN), fcntl(ends[0], F_SETFL, O_ASYNC);
    MUST(write(ends[1], "x", 1)), SHOW(sigtimedwait(&set, 0, &(struct timespec){0}));
}

int main(int count, char **arguments) {
    become_ordinary_user(), prctl(PR_SET_DUMPABLE, 1);
    IN_CHILD(titles(arguments[0]));
    void (*parts[])(void) = {guarded, peak, locked_memory, details, notes, shared_by_clone, queues, refusals, errno_of_zero, overruns,
                              timers_with_one_signal, sigio_for_a_full_queue};
    for (size_t part = 0; part < sizeof parts / sizeof *parts; part++) IN_CHILD(parts[part]());
}
