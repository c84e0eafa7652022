// Process 1 exists for every call that can name it. What a call may then do depends on the user.
#include "guest.h"

#include <linux/capability.h>
#include <poll.h>
#include <sched.h>
#include <sys/resource.h>
#include <time.h>

#define FINDS(...) printf("%s: %s\n", #__VA_ARGS__, (__VA_ARGS__) == -1 && errno == ESRCH ? "not found" : "found")

int main(void) {
    char room[256];
    FINDS(kill(1, 0));
    FINDS(syscall(SYS_tgkill, 1, 1, 0));
    FINDS(syscall(SYS_tkill, 1, 0));
    FINDS(getpgid(1));
    FINDS(getsid(1));
    FINDS(setpgid(1, 1));
    FINDS(syscall(SYS_getpriority, PRIO_PROCESS, 1));
    FINDS(syscall(SYS_ioprio_get, 1, 1));
    FINDS(sched_getscheduler(1));
    FINDS(sched_getparam(1, (void *)room));
    FINDS(sched_getaffinity(1, sizeof room, (void *)room));
    FINDS(sched_rr_get_interval(1, (void *)room));
    FINDS(prlimit(1, RLIMIT_NOFILE, NULL, (void *)room));
    FINDS(syscall(SYS_get_robust_list, 1, room, room + 8));
    FINDS(syscall(SYS_capget, &(struct __user_cap_header_struct){_LINUX_CAPABILITY_VERSION_3, 1}, room));
    FINDS(fcntl(open("/dev/null", O_RDONLY), F_SETOWN, 1));
    SHOW(clock_getcpuclockid(1, (void *)room));
    int pidfd = MUST(syscall(SYS_pidfd_open, 1, 0));
    FINDS(syscall(SYS_pidfd_send_signal, pidfd, 0, NULL, 0));
    SHOW(poll(&(struct pollfd){pidfd, POLLIN}, 1, 0));
    SHOW(waitid(P_PIDFD, pidfd, (void *)room, WEXITED));
}
