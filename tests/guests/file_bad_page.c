// A transfer that meets a bad page part of the way moves what comes before it.
#include "guest.h"
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/signalfd.h>
#include <sys/stat.h>

static char good[1000];

static void terminals(char *bad) {
    int master = MUST(posix_openpt(O_RDWR | O_NOCTTY));
    int slave = (MUST(unlockpt(master)), MUST(ioctl(master, TIOCGPTPEER, O_RDWR | O_NOCTTY)));
    MUST(write(slave, "abcdef", 6)), SHOW(read(master, bad - 1, 9));
    MUST(dprintf(master, "%099d\n", 0)), SHOW(read(slave, bad - 3, 200)), SHOW(read(slave, good, 200));
}

int main(void) {
    char *bad = (char *)MUST(mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) + 4096;
    MUST(mprotect(bad, 4096, PROT_NONE));
    SHOW(syscall(SYS_getrandom, bad - 300, 400, 0));
    SHOW(write(open("/dev/urandom", O_WRONLY), bad - 10, 20));
    SHOW(read(open("/proc/self/maps", O_RDONLY), bad - 3, 20));
    SHOW(read(open("/proc/sys/kernel/ostype", O_RDONLY), bad - 3, 20));
    terminals(bad);

    MUST(mkdir("folder", 0700)), MUST(creat("folder/a", 0600));
    int folder = MUST(open("folder", O_RDONLY));
    SHOW(syscall(SYS_getdents64, folder, bad - 60, 1000)), SHOW(syscall(SYS_getdents64, folder, good, 1000));

    sigset_t all;
    sigfillset(&all), sigprocmask(SIG_BLOCK, &all, NULL), raise(SIGUSR1), raise(SIGUSR2), raise(SIGTERM);
    int signals = MUST(signalfd(-1, &all, SFD_NONBLOCK));
    SHOW(read(signals, bad - 130, 1000)), SHOW(read(signals, good, 1000));

    int epoll = MUST(epoll_create1(0));
    for (int i = 0, ends[2]; i < 3; i++)
        MUST(pipe(ends)), MUST(epoll_ctl(epoll, EPOLL_CTL_ADD, ends[1], &(struct epoll_event){EPOLLOUT | EPOLLET}));
    SHOW(epoll_wait(epoll, (void *)(bad - 14), 3, 0)), SHOW(epoll_wait(epoll, (void *)good, 3, 0));
}
