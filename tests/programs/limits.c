// Changes limits under /proc/sys, and shows each being met. It is only ever run in a simulation.
#include "sockets.h"
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/shm.h>

static void change(const char *name, const char *value) {
    char host[32] = "";
    gethostname(host, sizeof host - 1);
    if (strcmp(host, "simulated")) exit(2);
    MUST(chdir("/proc/sys")), MUST(write(open(name, O_WRONLY), value, strlen(value)));
}

#define MEETS(name, ...) report(name, (long)(__VA_ARGS__), 0)

int main(void) {
    change("fs/aio-max-nr", "150000");
    for (int i = 0; i < 2; i++) MEETS("aio", syscall(SYS_io_setup, 100000, &(long){0}));

    change("fs/inotify/max_user_instances", "1"), change("user/max_inotify_watches", "1");
    for (int i = 0; i < 2; i++) {
        int fd = MUST(inotify_init());
        MUST(inotify_rm_watch(fd, MUST(inotify_add_watch(fd, "/tmp", IN_CREATE))));
        MUST(inotify_add_watch(fd, "/", IN_CREATE)), MUST(inotify_add_watch(fd, "/", IN_DELETE));
        if (i == 1) MEETS("watches", inotify_add_watch(fd, "/tmp", IN_CREATE)), MEETS("instances", inotify_init());
        close(fd);
    }

    change("fs/epoll/max_user_watches", "1");
    for (int i = 0; i < 2; i++)
        MEETS("epoll", epoll_ctl(epoll_create1(0), EPOLL_CTL_ADD, eventfd(0, 0), &(struct epoll_event){EPOLLIN}));

    change("kernel/shmmax", "8192"), change("kernel/shmall", "3");
    for (int i = 0; i < 3; i++) MEETS("shm", shmget(IPC_PRIVATE, 8192 + !i, 0600));

    int early = socket(AF_INET, SOCK_STREAM, 0), own = socket(AF_INET, SOCK_STREAM, 0);
    set(own, SOL_TCP, TCP_KEEPIDLE, 7), change("net/ipv4/tcp_keepalive_time", "60");
    printf("keepalive %d %d\n", get(early, SOL_TCP, TCP_KEEPIDLE), get(own, SOL_TCP, TCP_KEEPIDLE));

    change("vm/max_map_count", "100");
    void *mapped = NULL;
    for (int i = 0; i < 100 && mapped != MAP_FAILED; i++) mapped = mmap(NULL, 1, i % 2, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    MEETS("mappings", mapped);
}
