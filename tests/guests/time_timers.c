// Clocks, sleeps, interval timers and POSIX timers.
#include "task.h"
#include <sys/times.h>

static long now_ns(clockid_t clock) {
    struct timespec time;
    return clock_gettime(clock, &time) ? -1 : time.tv_sec * 1000000000 + time.tv_nsec;
}

static volatile int fired;
static void note(int signal, siginfo_t *info, void *context) { fired = signal; }
static void in_thread(union sigval value) { fired = value.sival_int; }

int main(void) {
    struct timespec time;
    for (int clock = 0; clock <= 7; clock++) SHOW(now_ns(clock) >= 0);
    SHOW(now_ns(10)), SHOW(now_ns(CLOCK_TAI) > 0), SHOW(syscall(SYS_clock_gettime, 0, 8));
    SHOW(clock_getres(CLOCK_MONOTONIC, &time)), SHOW(time.tv_nsec);
    clockid_t cpu;
    SHOW(clock_getcpuclockid(getpid(), &cpu)), SHOW(now_ns(cpu) > 0);
    SHOW(pthread_getcpuclockid(pthread_self(), &cpu)), SHOW(now_ns(cpu) > 0);
    SHOW(times(&(struct tms){0}) != -1);
    SHOW(clock_settime(CLOCK_MONOTONIC, &time));

    long start = now_ns(CLOCK_MONOTONIC);
    SHOW(usleep(2000)), SHOW(now_ns(CLOCK_MONOTONIC) - start >= 2000000);
    SHOW(nanosleep(&(struct timespec){-1, 0}, 0));
    SHOW(clock_nanosleep(CLOCK_THREAD_CPUTIME_ID, 0, &time, 0));
    SHOW(clock_nanosleep(CLOCK_MONOTONIC_COARSE, 0, &time, 0));
    long end = now_ns(CLOCK_REALTIME) + 2000000;
    SHOW(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){end / 1000000000, end % 1000000000}, 0));
    SHOW(now_ns(CLOCK_REALTIME) >= end);

    SHOW(alarm(1000)), SHOW(alarm(0) > 990), SHOW(alarm(0));
    SHOW(setitimer(3, &(struct itimerval){0}, 0));
    SHOW(setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000000}}, 0));
    handle(SIGPROF, note, 0);
    setitimer(ITIMER_PROF, &(struct itimerval){{0}, {0, 1000}}, 0);
    while (!fired) getppid();
    SHOW(fired);

    IN_CHILD(setrlimit(RLIMIT_CPU, &(struct rlimit){0, 9}); for (;;) getppid());

    timer_t timer;
    siginfo_t info;
    struct itimerspec setting;
    sigset_t set = only(SIGRTMIN);
    mask(SIG_BLOCK, SIGRTMIN);
    SHOW(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = 99}, &timer));
    SHOW(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMIN, .sigev_value = {5}}, &timer));
    SHOW(timer_settime(timer, 0, &(struct itimerspec){{0, 1000000}, {0, 1000000}}, 0));
    usleep(10000);
    SHOW(sigwaitinfo(&set, &info)), SHOW(info.si_code), SHOW(info.si_int), SHOW(info.si_overrun >= 8);
    SHOW(timer_getoverrun(timer) == info.si_overrun);
    SHOW(timer_gettime(timer, &setting)), SHOW(setting.it_interval.tv_nsec);
    IN_CHILD(SHOW(timer_gettime(timer, &setting)));
    SHOW(timer_delete(timer)), SHOW(timer_delete(timer));

    struct sigevent threaded = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = in_thread, .sigev_value = {99}};
    SHOW(timer_create(CLOCK_REALTIME, &threaded, &timer));
    timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0}, {1, 0}}, 0);
    while (fired != 99) usleep(100);
    timer_gettime(timer, &setting), SHOW(setting.it_value.tv_sec + setting.it_value.tv_nsec);
}
