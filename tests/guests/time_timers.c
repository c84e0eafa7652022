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
    for (int clock = 0; clock <= 7; clock++) SEE(now_ns(clock) >= 0);
    SEE(now_ns(10)), SEE(now_ns(CLOCK_TAI) > 0), SEE(syscall(SYS_clock_gettime, 0, 8));
    SEE(clock_getres(CLOCK_MONOTONIC, &time)), SEE(time.tv_nsec);
    clockid_t cpu;
    SEE(clock_getcpuclockid(getpid(), &cpu)), SEE(now_ns(cpu) > 0);
    SEE(pthread_getcpuclockid(pthread_self(), &cpu)), SEE(now_ns(cpu) > 0);
    SEE(times(&(struct tms){0}) != -1);
    SEE(clock_settime(CLOCK_MONOTONIC, &time));

    long start = now_ns(CLOCK_MONOTONIC);
    SEE(usleep(2000)), SEE(now_ns(CLOCK_MONOTONIC) - start >= 2000000);
    SEE(nanosleep(&(struct timespec){-1, 0}, 0));
    SEE(clock_nanosleep(CLOCK_THREAD_CPUTIME_ID, 0, &time, 0));
    SEE(clock_nanosleep(CLOCK_MONOTONIC_COARSE, 0, &time, 0));
    long end = now_ns(CLOCK_REALTIME) + 2000000;
    SEE(clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &(struct timespec){end / 1000000000, end % 1000000000}, 0));
    SEE(now_ns(CLOCK_REALTIME) >= end);

    SEE(alarm(1000)), SEE(alarm(0) > 990), SEE(alarm(0));
    SEE(setitimer(3, &(struct itimerval){0}, 0));
    SEE(setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000000}}, 0));
    handle(SIGPROF, note, 0);
    setitimer(ITIMER_PROF, &(struct itimerval){{0}, {0, 1000}}, 0);
    while (!fired) getppid();
    SEE(fired);

    timer_t timer;
    siginfo_t info;
    struct itimerspec setting;
    sigset_t set = only(SIGRTMIN);
    mask(SIG_BLOCK, SIGRTMIN);
    SEE(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = 99}, &timer));
    SEE(timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMIN, .sigev_value = {5}}, &timer));
    SEE(timer_settime(timer, 0, &(struct itimerspec){{0, 1000000}, {0, 1000000}}, 0));
    usleep(10000);
    SEE(sigwaitinfo(&set, &info)), SEE(info.si_code), SEE(info.si_int), SEE(info.si_overrun >= 8);
    SEE(timer_getoverrun(timer) == info.si_overrun);
    SEE(timer_gettime(timer, &setting)), SEE(setting.it_interval.tv_nsec);
    IN_CHILD("not inherited", SEE(timer_gettime(timer, &setting)));
    SEE(timer_delete(timer)), SEE(timer_delete(timer));

    struct sigevent threaded = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = in_thread, .sigev_value = {99}};
    SEE(timer_create(CLOCK_REALTIME, &threaded, &timer));
    timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){{0}, {1, 0}}, 0);
    while (fired != 99) usleep(100);
    timer_gettime(timer, &setting), SEE(setting.it_value.tv_sec + setting.it_value.tv_nsec);
}
