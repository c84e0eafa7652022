// A long, fixed series of random calls on pipes, counters and epoll instances. None may block.
#include "guest.h"
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

enum { FIRST = 40, SLOTS = 10 };
static uint64_t state = 1;
static unsigned char bytes[80000], got[80000];

static unsigned draw(unsigned bound) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 33) % bound;
}

static void place(int fd, int slot) { dup2(fd, slot), close(fd); }

// The order of events from different files is not promised, so they are summed.
static long collect(int epoll) {
    struct epoll_event events[64];
    long sum = 0, count = epoll_wait(epoll, events, 64, 0);
    for (int i = 0; i < count; i++) sum += events[i].events * (events[i].data.u64 + 1);
    return count < 0 ? -1 : sum;
}

static long step(int kind, int fd, int other, int size) {
    const uint32_t triggers[] = {0, 0, EPOLLET, EPOLLONESHOT};
    uint32_t interest = (size & (EPOLLIN | EPOLLOUT)) | triggers[draw(4)];
    struct pollfd entry = {fd, POLLIN | POLLOUT};
    int ends[2];
    long count;
    switch (kind) {
    case 0: return pipe2(ends, O_NONBLOCK), place(ends[0], fd), place(ends[1], other), 0;
    case 1: return place(size % 4 ? epoll_create1(0) : eventfd(0, EFD_NONBLOCK), fd), 0;
    case 2: return size % 4 ? dup2(fd, other) : close(fd);
    case 3: return fcntl(fd, F_SETPIPE_SZ, size);
    // Linux's versions differ on a long write to a counter.
    case 4 ... 13: return write(fd, bytes + draw(100), lseek(fd, 0, SEEK_CUR) == 0 ? 8 : size);
    case 14 ... 19: return (count = read(fd, got, size)) > 0 ? count * 256 + got[count - 1] : count;
    case 20 ... 23: return poll(&entry, 1, 0), entry.revents;
    case 24 ... 35: return epoll_ctl(fd, kind < 32 ? EPOLL_CTL_ADD : 2 + size % 2, other, &(struct epoll_event){interest, {.u64 = other}});
    // For an epoll instance, some of Linux's versions say EINVAL and others ENOTTY.
    case 36: return ioctl(fd, FIONREAD, &size) ? errno = errno == EINVAL ? ENOTTY : errno, -1 : size;
    default: return collect(fd);
    }
}

int main(int count, char **arguments) {
    long steps = count > 1 ? atol(arguments[1]) : 20000;
    signal(SIGPIPE, SIG_IGN);
    for (size_t i = 0; i < sizeof bytes; i++) bytes[i] = draw(255);
    static char output[BUFSIZ];
    setbuf(stdout, output);
    while (steps--) {
        int kind = draw(48), fd = FIRST + draw(SLOTS), other = FIRST + draw(SLOTS);
        int size = draw(3) ? draw(5000) : draw(4) ? 8 : draw(79000);
        long result = step(kind, fd, other, size);
        printf("%d(%d, %d, %d) %ld %s\n", kind, fd, other, size, result, result < 0 ? strerrorname_np(errno) : "");
    }
    return 0;
}
