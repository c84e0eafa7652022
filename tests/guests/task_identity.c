// What a process can learn and change about itself without privilege.
#include "task.h"
#include <linux/membarrier.h>
#include <sys/personality.h>
#include <sys/random.h>
#include <sys/rseq.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

static void unprivileged(void) {
    struct rlimit limit = {64, 128};
    setrlimit(RLIMIT_NICE, &(struct rlimit){0, 0}), setrlimit(RLIMIT_RTPRIO, &(struct rlimit){0, 0});
    if (getuid() == 0) setgid(500), setuid(500);
    SHOW(setuid(0)), SHOW(setegid(0)), SHOW(syscall(SYS_setgroups, 0, 0)), SHOW(setreuid(-1, getuid()));
    SHOW(setresuid(-1, -1, 0)), SHOW(kill(1, 0)), SHOW(sethostname("other", 5));
    uint32_t header[2] = {0}, sets[6];
    SHOW(syscall(SYS_capget, header, 0)), SHOW(header[0]);
    SHOW(syscall(SYS_capget, header, sets)), SHOW(sets[0] | sets[1]);
    sets[1] = 1, SHOW(syscall(SYS_capset, header, sets));
    SHOW(setrlimit(RLIMIT_NOFILE, &limit));
    limit.rlim_cur = 129, SHOW(setrlimit(RLIMIT_NOFILE, &limit));
    limit.rlim_max = 129, SHOW(setrlimit(RLIMIT_NOFILE, &limit));
    SHOW(dup2(1, 64)), SHOW(getrlimit(99, &limit));
    SHOW(setpriority(PRIO_PROCESS, 0, 50)), SHOW(getpriority(PRIO_PROCESS, 0)), SHOW(setpriority(PRIO_PROCESS, 0, 3));
    SHOW(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}));
    SHOW(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){1}));
    SHOW(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0})), SHOW(sched_getscheduler(0));
}

int main(void) {
    char name[16];
    cpu_set_t cpus;
    struct utsname system;
    IN_CHILD(unprivileged());
    SHOW(prctl(PR_SET_NAME, "a name that is too long")), prctl(PR_GET_NAME, name), SHOW(strlen(name));
    SHOW(prctl(PR_SET_DUMPABLE, 2)), SHOW(prctl(PR_SET_DUMPABLE, 0)), SHOW(prctl(PR_GET_DUMPABLE));
    SHOW(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)), SHOW(prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0));
    SHOW(prctl(PR_SET_TIMERSLACK, 7)), SHOW(prctl(PR_GET_TIMERSLACK)), SHOW(prctl(PR_CAPBSET_READ, 99)), SHOW(prctl(9999));
    SHOW(personality(0xffffffff));
    SHOW(sched_get_priority_max(SCHED_RR)), SHOW(sched_get_priority_min(SCHED_OTHER)), SHOW(sched_get_priority_max(77));
    SHOW(sched_getaffinity(0, 3, &cpus));
    SHOW(sched_getaffinity(0, sizeof cpus, &cpus));
    int last = CPU_SETSIZE - 1;
    while (!CPU_ISSET(last, &cpus)) last--;
    CPU_ZERO(&cpus);
    SHOW(sched_setaffinity(0, sizeof cpus, &cpus));
    CPU_SET(last, &cpus);
    SHOW(sched_setaffinity(0, sizeof cpus, &cpus));
    unsigned cpu;
    SHOW(sched_getcpu() == last), syscall(SYS_getcpu, &cpu, 0, 0), SHOW(cpu == last);
    SHOW(__rseq_size > 0), SHOW(sched_yield());
    SHOW(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0));
    SHOW(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0));
    SHOW(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0));
    SHOW(getrandom(name, 16, 0)), SHOW(getrandom(name, 16, 64)), SHOW(syscall(SYS_getrandom, 8, 8, 0));
    SHOW(uname(&system)), SHOW(strcmp(system.sysname, "Linux") | strcmp(system.machine, "x86_64"));
    SHOW(sysinfo(&(struct sysinfo){0})), SHOW(getrusage(RUSAGE_THREAD, &(struct rusage){0})), SHOW(getrusage(5, &(struct rusage){0}));
}
