// The entries of /proc and /sys that exporters and runtimes read, as far as every Linux has them.
#include "guest.h"
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/timerfd.h>

static char text[1 << 20];

static char *contents(const char *path) {
    int fd = open(path, O_RDONLY);
    long length = 0, more;
    if (fd < 0) printf("%s: %s\n", path, strerrorname_np(errno));
    while ((more = read(fd, text + length, sizeof text - 1 - length)) > 0) length += more;
    text[length] = 0;
    close(fd);
    return text;
}

static int count_words(char *line) {
    int words = 0;
    for (char *word = strtok(line, " \t"); word; word = strtok(NULL, " \t")) words++;
    return words;
}

static void show_columns(const char *path) {
    printf("%s has %d columns\n", path, count_words(strtok(contents(path), "\n") ?: ""));
}

static void require_rows(const char *path, const char *rows) {
    contents(path);
    for (char *row = strtok(strdup(rows), " "); row; row = strtok(NULL, " "))
        if (!strstr(text, row)) printf("%s has no %s\n", path, row);
}

// Prints the first columns after the key and the id, from the row of one object.
static void show_object(const char *path, int id, int columns) {
    char *rest, *titles = strtok_r(contents(path), "\n", &rest);
    for (char *word = strtok(titles, " "); word; word = strtok(NULL, " ")) printf("%s ", word);
    for (char *row; (row = strtok_r(NULL, "\n", &rest));) {
        if (strtok(row, " ") && atoi(strtok(NULL, " ")) == id)
            for (int column = 0; column < columns; column++) printf("| %s ", strtok(NULL, " "));
    }
    printf("\n");
}

static void show_row(const char *path, const char *name) {
    char *row = strstr(contents(path), name);
    printf("%s\n", row ? strtok(row, "\n") : "no such row");
}

static void ended_process(void) {
    pid_t child = MUST(fork());
    if (child == 0) prctl(PR_SET_NAME, "a\\b\n\351"), _exit(0);
    char path[40];
    MUST(waitid(P_PID, child, &(siginfo_t){}, WEXITED | WNOWAIT)), sprintf(path, "/proc/%d", child);
    int folder = MUST(open(path, O_RDONLY));
    SHOW(strstr(contents(strcat(path, "/status")), "Name:\ta\\\\b\\n\351\n") != NULL);
    show_row(path, "FDSize"), show_row(path, "Umask"), show_row(path, "VmRSS"), MUST(wait(NULL));
    TRY(openat(folder, "stat", O_RDONLY)), SHOW(syscall(SYS_getdents64, folder, text, 999));
}

static void ends_and_timers(void) {
    SHOW(lseek(open("/proc/self/status", O_RDONLY), 0, SEEK_END)), SHOW(lseek(open("/proc/self/cmdline", O_RDONLY), 0, SEEK_END));
    SHOW(ftruncate(open("/proc/self/comm", O_WRONLY), 0)), SHOW(truncate("/proc/self/comm", 0));
    int timer = MUST(timerfd_create(CLOCK_BOOTTIME, 0));
    char path[40];
    MUST(timerfd_settime(timer, TFD_TIMER_ABSTIME, &(struct itimerspec){}, NULL)), sprintf(path, "/proc/self/fdinfo/%d", timer);
    show_row(path, "clockid"), show_row(path, "settime flags");
}

int main(void) {
    ended_process(), ends_and_timers();
    const char *paths[] = {
        "/proc/buddyinfo", "/proc/self/oom_adj", "/proc/self/personality", "/proc/self/projid_map",
        "/proc/self/schedstat", "/proc/self/syscall", "/proc/self/timerslack_ns", "/proc/self/wchan",
        "/proc/sys/fs/aio-max-nr", "/proc/sys/fs/aio-nr", "/proc/sys/fs/dentry-state", "/proc/sys/fs/file-nr",
        "/proc/sys/fs/inode-nr", "/proc/sys/fs/mqueue/msg_max", "/proc/sys/fs/epoll/max_user_watches",
        "/proc/sys/kernel/sem", "/proc/sys/kernel/shmmax", "/proc/sys/kernel/printk", "/proc/sys/kernel/pty/nr",
        "/proc/sys/net/core/netdev_max_backlog", "/proc/sys/net/ipv4/tcp_mem", "/proc/sys/net/ipv4/conf/lo/rp_filter",
        "/proc/sys/net/unix/max_dgram_qlen", "/proc/sys/vm/dirty_ratio", "/proc/sys/vm/min_free_kbytes",
        "/sys/devices/system/cpu/cpu0/cache/index0/coherency_line_size", "/sys/devices/system/cpu/smt/active",
        "/sys/devices/system/cpu/cpu0/topology/core_cpus", "/sys/devices/system/cpu/cpu0/node0/numastat"};
    for (size_t index = 0; index < sizeof paths / sizeof *paths; index++) show_columns(paths[index]);
    printf("reading it is call %d\n", atoi(contents("/proc/self/syscall")));
    require_rows("/proc/self/smaps_rollup", "[rollup] Rss: Pss: Private_Dirty: Anonymous: Swap: Locked:");
    require_rows("/proc/self/mountstats", "mounted fstype");
    require_rows("/proc/softirqs", "CPU0 NET_RX: RCU:");
    require_rows("/proc/zoneinfo", "Node free low managed protection:");
    require_rows("/proc/vmstat", "nr_free_pages nr_dirty pgfree pgscan_kswapd");

    int segment = MUST(shmget(IPC_PRIVATE, 5000, 0640)), set = MUST(semget(IPC_PRIVATE, 3, 0600));
    int queue = MUST(msgget(IPC_PRIVATE, 0604));
    MUST(msgsnd(queue, (long[]){1, 2}, 7, 0));
    show_object("/proc/sysvipc/shm", segment, 2), shmctl(segment, IPC_RMID, NULL);
    show_object("/proc/sysvipc/sem", set, 2), semctl(set, 0, IPC_RMID);
    show_object("/proc/sysvipc/msg", queue, 3), msgctl(queue, IPC_RMID, NULL);

    struct stat by_path, by_descriptor;
    unsigned long number = 0;
    text[MUST(readlink("/proc/self/ns/net", text, 100))] = 0;
    SHOW(sscanf(text, "net:[%lu]", &number));
    SHOW(stat("/proc/self/ns/net", &by_path));
    SHOW(fstat(open("/proc/thread-self/ns/net", O_RDONLY), &by_descriptor));
    SHOW(by_path.st_ino == number && by_descriptor.st_ino == number);
}
