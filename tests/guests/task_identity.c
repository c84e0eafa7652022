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
    SEE(setuid(0)), SEE(setegid(0)), SEE(syscall(SYS_setgroups, 0, 0)), SEE(setreuid(-1, getuid()));
    SEE(setresuid(-1, -1, 0)), SEE(kill(1, 0)), SEE(sethostname("other", 5));
    uint32_t header[2] = {0}, sets[6];
    SEE(syscall(SYS_capget, header, 0)), SEE(header[0]);
    SEE(syscall(SYS_capget, header, sets)), SEE(sets[0] | sets[1]);
    sets[1] = 1, SEE(syscall(SYS_capset, header, sets));
    SEE(setrlimit(RLIMIT_NOFILE, &limit));
    limit.rlim_cur = 129, SEE(setrlimit(RLIMIT_NOFILE, &limit));
    limit.rlim_max = 129, SEE(setrlimit(RLIMIT_NOFILE, &limit));
    SEE(dup2(1, 64)), SEE(getrlimit(99, &limit));
    SEE(setpriority(PRIO_PROCESS, 0, 50)), SEE(getpriority(PRIO_PROCESS, 0)), SEE(setpriority(PRIO_PROCESS, 0, 3));
    SEE(sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}));
    SEE(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){1}));
    SEE(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0})), SEE(sched_getscheduler(0));
}

int main(void) {
    char name[16];
    cpu_set_t cpus;
    struct utsname system;
    IN_CHILD("unprivileged", unprivileged());
    SEE(prctl(PR_SET_NAME, "a name that is too long")), prctl(PR_GET_NAME, name), SEE(strlen(name));
    SEE(prctl(PR_SET_DUMPABLE, 2)), SEE(prctl(PR_SET_DUMPABLE, 0)), SEE(prctl(PR_GET_DUMPABLE));
    SEE(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)), SEE(prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0));
    SEE(prctl(PR_SET_TIMERSLACK, 7)), SEE(prctl(PR_GET_TIMERSLACK)), SEE(prctl(PR_CAPBSET_READ, 99)), SEE(prctl(9999));
    SEE(personality(0xffffffff));
    SEE(sched_get_priority_max(SCHED_RR)), SEE(sched_get_priority_min(SCHED_OTHER)), SEE(sched_get_priority_max(77));
    SEE(sched_getaffinity(0, 3, &cpus));
    SEE(sched_getaffinity(0, sizeof cpus, &cpus));
    int last = CPU_SETSIZE - 1;
    while (!CPU_ISSET(last, &cpus)) last--;
    CPU_ZERO(&cpus);
    SEE(sched_setaffinity(0, sizeof cpus, &cpus));
    CPU_SET(last, &cpus);
    SEE(sched_setaffinity(0, sizeof cpus, &cpus));
    unsigned cpu;
    SEE(sched_getcpu() == last), syscall(SYS_getcpu, &cpu, 0, 0), SEE(cpu == last);
    SEE(__rseq_size > 0), SEE(sched_yield());
    SEE(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0));
    SEE(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0));
    SEE(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0));
    SEE(getrandom(name, 16, 0)), SEE(getrandom(name, 16, 64)), SEE(syscall(SYS_getrandom, 8, 8, 0));
    SEE(uname(&system)), SEE(strcmp(system.sysname, "Linux") | strcmp(system.machine, "x86_64"));
    SEE(sysinfo(&(struct sysinfo){0})), SEE(getrusage(RUSAGE_THREAD, &(struct rusage){0})), SEE(getrusage(5, &(struct rusage){0}));
}
