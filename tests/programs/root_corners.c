// What takes root to set up: a user of one's own for the limit on queued signals, and changed ids at `execve`.
#include "../guests/files.h"
#include "../guests/task.h"
#include <sys/auxv.h>

static void limit(int resource, long value) { MUST(setrlimit(resource, &(struct rlimit){value, value})); }
static int queue(int signal) { return sigqueue(getpid(), signal, (union sigval){7}); }

static void show_next(int signal) {
    sigset_t set = only(signal);
    siginfo_t info;
    MUST(sigwaitinfo(&set, &info));
    printf("code %d, value %d\n", info.si_code, info.si_int);
}

static void queued_signals(void) {
    timer_t timer;
    MUST(setuid(1000000 + getpid())), limit(RLIMIT_SIGPENDING, 1), mask(SIG_BLOCK, SIGRTMIN), mask(SIG_BLOCK, SIGUSR1);
    SHOW(queue(SIGRTMIN)), SHOW(timer_create(CLOCK_MONOTONIC, NULL, &timer));
    IN_CHILD(SHOW(queue(SIGRTMIN)), SHOW(queue(SIGUSR1)), show_next(SIGUSR1));
    show_next(SIGRTMIN), alarm(99);
    SHOW(timer_create(CLOCK_MONOTONIC, NULL, &timer)), SHOW(queue(SIGRTMIN));
    timer_delete(timer), SHOW(queue(SIGRTMIN));
}

static void forged_timer_signal(void) {
    siginfo_t info = {.si_signo = SIGUSR1, .si_code = SI_TIMER, .si_overrun = 5};
    sigset_t set = only(SIGUSR1);
    timer_t timer;
    mask(SIG_BLOCK, SIGUSR1), MUST(timer_create(CLOCK_MONOTONIC, NULL, &timer));
    MUST(syscall(SYS_rt_sigqueueinfo, getpid(), SIGUSR1, &info));
    timer_settime(timer, 0, &(struct itimerspec){0}, 0);
    SHOW(sigtimedwait(&set, &info, &(struct timespec){0})), SHOW(info.si_overrun);
}

static void changed_ids(void) {
    static char image[1 << 20];
    int fd = MUST(memfd_create("root's", 0));
    MUST(write(fd, image, MUST(read(open("/proc/self/exe", O_RDONLY), image, sizeof image)))), MUST(fchmod(fd, 04755));
    char *arguments[] = {"name", "report", NULL};
    IN_CHILD(fexecve(fd, arguments, environ));
    IN_CHILD(MUST(seteuid(65534)), fexecve(fd, arguments, environ));
}

static void wrapping_lengths(void) {
    char *page = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    SHOW(mlock(page, -1)), SHOW(mlock(page + 9, -1)), SHOW(munlock(page, -1)), SHOW(munlock(page, -8192));
}

int main(int count, char **arguments) {
    if (count > 1) return SHOW(getauxval(AT_SECURE)), SHOW(prctl(PR_GET_DUMPABLE) == 1), 0;
    NEEDS(geteuid() == 0);
    void (*parts[])(void) = {queued_signals, forged_timer_signal, changed_ids, wrapping_lengths};
    for (size_t part = 0; part < sizeof parts / sizeof *parts; part++) IN_CHILD(parts[part]());
}
