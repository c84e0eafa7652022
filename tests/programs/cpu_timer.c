// Sets a timer or a limit on its CPU time, in the way and with the seconds that its arguments name, and then works.
// It moves new data all along, so its work alone never has its host counted.
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static void on_signal(int number) {
    dprintf(1, "signal %d\n", number);
    _exit(0);
}

static void *watch(void *seconds) {
    clock_nanosleep(CLOCK_PROCESS_CPUTIME_ID, 0, &(struct timespec){(long)seconds}, 0);
    on_signal(0);
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    long seconds = atol(arguments[2]);
    signal(SIGPROF, on_signal), signal(SIGVTALRM, on_signal), signal(SIGALRM, on_signal), signal(SIGXCPU, on_signal);
    struct itimerval setting = {.it_value = {seconds}};
    if (!strcmp(way, "prof")) setitimer(ITIMER_PROF, &setting, 0);
    if (!strcmp(way, "virtual")) setitimer(ITIMER_VIRTUAL, &setting, 0);
    if (!strcmp(way, "real")) setitimer(ITIMER_REAL, &setting, 0);
    if (!strcmp(way, "limit")) setrlimit(RLIMIT_CPU, &(struct rlimit){seconds, RLIM_INFINITY});
    if (!strcmp(way, "process") || !strcmp(way, "thread")) {
        timer_t timer;
        timer_create(*way == 'p' ? CLOCK_PROCESS_CPUTIME_ID : CLOCK_THREAD_CPUTIME_ID, 0, &timer);
        timer_settime(timer, 0, &(struct itimerspec){.it_value = {seconds}}, 0);
    }
    if (!strcmp(way, "sleep")) pthread_create(&(pthread_t){0}, 0, watch, (void *)seconds), usleep(1000);
    int results = open("results", O_WRONLY | O_CREAT, 0600);
    for (long part = 0; part < 100; part++) {
        for (volatile long turn = 0; turn < 40000; turn++) {}
        write(results, &part, sizeof part);
    }
    puts("done");
}
