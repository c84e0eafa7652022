// Which files can be spliced, or read by `io_submit` or without waiting, and what /proc shows of a process
// that is guarded, and of those that wait for locks.
#include "entries.h"
#include "task.h"
#include <linux/aio_abi.h>
#include <mqueue.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/sendfile.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>

static void transfers(void) {
    aio_context_t context = 0;
    MUST(syscall(SYS_io_setup, 64, &context));
    EACH(name, "/proc/self/cmdline /proc/self/mounts /proc/self/net/dev /proc/meminfo /proc/sysvipc/shm /proc /dev/null /dev/zero /dev/full") {
        int fd = MUST(open(name, O_RDONLY)), ends[2];
        struct iocb request = {.aio_fildes = fd, .aio_buf = (long)text, .aio_nbytes = 1};
        MUST(pipe(ends));
        printf("%s: splice %s", name, outcome(splice(fd, 0, ends[1], 0, 1, 0)));
        printf(", sendfile %s", outcome(sendfile(ends[1], fd, 0, 1)));
        printf(", no wait %s", outcome(preadv2(fd, &(struct iovec){text, 1}, 1, 0, RWF_NOWAIT)));
        printf(", io_submit %s\n", outcome(syscall(SYS_io_submit, context, 1, &(struct iocb *){&request})));
    }
    SHOW(fsync(open("/sys/devices/system/cpu/online", O_RDONLY)));
    SHOW(pwritev2(eventfd(0, 0), &(struct iovec){&(long){1}, 8}, 1, -1, RWF_NOWAIT));
    SHOW(preadv2(memfd_create("file", 0), &(struct iovec){text, 1}, 1, 0, RWF_NOWAIT));
    SHOW(pwritev2(memfd_create("file", 0), &(struct iovec){text, 1}, 1, 0, RWF_NOWAIT));
}

static void owners(void) {
    dup2(open("/dev/null", O_RDONLY), 40), dup2(open("/dev/null", O_WRONLY), 41);
    put("/proc/self/timerslack_ns", "1234"), SHOW(prctl(PR_GET_TIMERSLACK));
    for (int is_dumpable = 0; is_dumpable < 2; is_dumpable++) {
        prctl(PR_SET_DUMPABLE, is_dumpable);
        EACH(name, ". status environ maps io fd fdinfo task net/dev ns fd/40 fd/41 uid_map timerslack_ns mountstats") {
            struct stat it = status(entry(getpid(), name));
            printf("%s: %o, own %d %d, %s\n", name, it.st_mode, it.st_uid == geteuid(), it.st_gid == getegid(), outcome(open(path, O_RDONLY)));
        }
        TRY(open("/proc/self/comm", O_WRONLY)), TRY(open("/proc/thread-self/comm", O_WRONLY));
    }
}

static char *title;

static int unmap_title(void *unused) {
    munmap((void *)((long)title & -4096), 4096);
    return SHOW(read(open("/proc/self/cmdline", O_RDONLY), text, 9));
}

static void unmapped_title(void) {
    static char stack[1 << 16];
    // The main stack may use that page, so this runs on another.
    pid_t child = MUST(clone(unmap_title, stack + sizeof stack, SIGCHLD, NULL));
    waitpid(child, 0, 0);
}

// Prints the lines of /proc/locks that are about `fd`, without their numbers, once there are `count`.
static void show_locks(int fd, int count) {
    struct stat it = status_of(fd);
    sprintf(path, " %02x:%02x:%lu ", major(it.st_dev), minor(it.st_dev), it.st_ino);
    for (int found = 0; found != count; usleep(1000)) {
        FILE *locks = fopen("/proc/locks", "r");
        char line[256], *end = text;
        for (int is_ours = found = 0; fgets(line, sizeof line, locks);) {
            is_ours = strstr(line, path) || (is_ours && strstr(line, "BREAKER"));
            char *words = strchr(line, ':');
            if (is_ours) found++, end += sprintf(end, "%.*s\n", (int)strcspn(words, "0123456789"), words);
        }
        fclose(locks);
    }
    printf("%s", text);
}

#define WAITER(...) if ((waiters[count++] = MUST(fork())) == 0) __VA_ARGS__, _exit(0)

static void waiters(void) {
    pid_t waiters[4];
    int count = 0, locked = open("locked", O_CREAT, 0600), leased = open("leased", O_CREAT, 0600);
    alarm(30), signal(SIGIO, SIG_IGN), MUST(flock(locked, LOCK_EX)), MUST(fcntl(leased, F_SETLEASE, F_RDLCK));
    for (int i = 0; i < 3; i++) {
        WAITER(flock(open("locked", O_RDONLY), i < 2 ? LOCK_SH : LOCK_EX));
        show_locks(locked, 2 + i);
    }
    WAITER(open("leased", O_WRONLY));
    show_locks(leased, 2);
    while (count > 0) kill(waiters[--count], SIGKILL), wait(0);
}

static void lease_of_a_mapped_file(void) {
    int fd = open("mapped", O_CREAT, 0600);
    char *page = mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0);
    close(fd), fd = open("mapped", O_RDONLY);
    SHOW(fcntl(fd, F_SETLEASE, F_WRLCK));
    munmap(page, 4096), mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0), SHOW(fcntl(fd, F_SETLEASE, F_WRLCK));
}

// A mapping keeps its file open, even for a watch that comes later.
static void watch_of_a_mapped_file(void) {
    int fd = open("watched", O_CREAT, 0600), watcher = inotify_init1(IN_NONBLOCK);
    char *early = mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0);
    close(fd), fd = open("watched", O_RDONLY);
    char *late = mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0);
    for (int i = 0; i < 2; i++) MUST(inotify_add_watch(watcher, "watched", IN_OPEN | IN_CLOSE));
    munmap(late, 4096), SHOW(read(watcher, text, 99));
    munmap(early, 4096), SHOW(read(watcher, text, 99));
    close(fd), SHOW(read(watcher, text, 99));
}

static void queue(void) {
    mqd_t queue = MUST(mq_open((sprintf(path, "/facilities%d", getpid()), path), O_CREAT | O_RDWR, 0600, &(struct mq_attr){0, 1, 8}));
    SHOW(fchmod(queue, 0440)), SHOW(status_of(queue).st_size), SHOW(status_of(queue).st_mode);
    SHOW(pwritev2(queue, &(struct iovec){text, 1}, 1, -1, RWF_NOWAIT));
    TRY(mq_open(path, O_WRONLY)), TRY(mq_open(path, O_RDONLY)), SHOW(mq_unlink(path));
}

int main(int count, char **arguments) {
    title = arguments[0];
    become_ordinary_user(), prctl(PR_SET_DUMPABLE, 1);
    void (*parts[])(void) = {transfers, owners, unmapped_title, waiters, lease_of_a_mapped_file, watch_of_a_mapped_file, queue};
    for (size_t part = 0; part < sizeof parts / sizeof *parts; part++) IN_CHILD(parts[part]());
}
