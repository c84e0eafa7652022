// Short series of random calls that lead from one kind of file to another: file_medley [SEED ROUNDS].
// Transfers between files and pipes, locks, seals and timers. None may block.
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <sys/uio.h>

#include "../programs/random.h"
#include "guest.h"
#include "sealed.h"

enum { FIRST = 40, SLOTS = 7, STEPS = 70, FAR = 2000000000 };
static unsigned char bytes[6000];
static int files[2];
// What a step drew, besides its descriptors.
static long size, offset, flags;

static long place(int fd, int slot) { return fd < 0 ? -1 : (dup2(fd, slot), close(fd)); }

static long reopen(int slot) {
    const int modes[] = {O_RDWR, O_RDWR, O_RDWR, O_RDONLY, O_WRONLY, O_RDWR | O_APPEND, O_RDWR | O_TRUNC, O_PATH};
    char path[32];
    sprintf(path, "/proc/self/fd/%d", PICK(files));
    return place(open(path, flags = PICK(modes)), slot);
}

static long make_pipe(int fd, int other) {
    int ends[2];
    return pipe2(ends, O_NONBLOCK), place(ends[0], fd), place(ends[1], other);
}

static long take(int fd, int is_placed) {
    unsigned char got[sizeof bytes];
    long count = preadv2(fd, &(struct iovec){got, size}, 1, is_placed ? offset : -1, 0), hash = 0;
    for (long i = 0; i < count; i++) hash = (hash * 31 + got[i]) % 1000003;
    return count < 0 ? -1 : count * 10000000 + hash;
}

static long lock(int fd, int command) {
    struct flock range = {flags = draw(command == F_OFD_GETLK ? 2 : 3), draw(3), offset, size - 1000};
    if (fcntl(fd, command, &range)) return -1;
    // Which of several locks is in the way is not promised.
    return range.l_type != F_UNLCK;
}

// It is due at once, in a distant year, or never.
static long arm(int fd) {
    const long times[] = {0, 1, FAR};
    struct itimerspec old, new = {.it_value = {flags = PICK(times)}};
    if (timerfd_settime(fd, TFD_TIMER_ABSTIME, &new, &old)) return -1;
    if (flags == 1) poll(&(struct pollfd){fd, POLLIN}, 1, -1);
    return old.it_value.tv_sec > 0;
}

static int type_of(int fd) {
    struct stat status;
    return fstat(fd, &status) ? 0 : status.st_mode & S_IFMT;
}

static ino_t inode_of(int fd) {
    struct stat status;
    return fstat(fd, &status) ? 0 : status.st_ino;
}

#define STEP(...) return *text = #__VA_ARGS__, (__VA_ARGS__)

static long step(int fd, int other, const char **text) {
    const int seals[] = {F_SEAL_SHRINK, F_SEAL_GROW, F_SEAL_WRITE, F_SEAL_SEAL};
    const int allocations[] = {0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE};
    off_t start = offset, end = draw(6000), *from = draw(4) ? 0 : &start, *to = draw(4) ? 0 : &end;
    struct pollfd entry = {fd, POLLIN | POLLOUT};
    struct stat status;
    flags = !!from + 2 * !!to;
    switch (draw(48)) {
    case 0 ... 1: STEP(reopen(fd));
    case 2: STEP(make_pipe(fd, other));
    case 3: STEP(place(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK), fd));
    case 4 ... 9: STEP(write(fd, bytes + draw(100), size));
    case 10 ... 11: STEP(pwritev2(fd, &(struct iovec){bytes, size}, 1, offset, flags = draw(3) ? 0 : RWF_APPEND));
    case 12 ... 17: STEP(take(fd, flags = !draw(3)));
    case 18 ... 19: STEP(lseek(fd, offset - 1000, flags = draw(3)));
    case 20: STEP(ftruncate(fd, size));
    case 21: STEP(fallocate(fd, flags = PICK(allocations), offset, size));
    case 22 ... 27: STEP(splice(fd, from, other, to, size, SPLICE_F_NONBLOCK));
    case 28 ... 29: STEP(tee(fd, other, size, SPLICE_F_NONBLOCK));
    case 30 ... 32: STEP(type_of(fd) == S_IFREG && inode_of(fd) != inode_of(other) ? sendfile(other, fd, from, size) : 0);
    case 33 ... 35: STEP(copy_file_range(fd, from, other, to, size, 0));
    case 36 ... 38: STEP(lock(fd, F_OFD_SETLK));
    case 39: STEP(lock(fd, F_OFD_GETLK));
    case 40: STEP(draw(3) ? fcntl(fd, F_GET_SEALS) : fcntl(fd, F_ADD_SEALS, flags = PICK(seals)));
    case 41 ... 43: STEP(arm(fd));
    case 44 ... 45: STEP(poll(&entry, 1, 0), entry.revents);
    default: STEP(fstat(fd, &status) ?: status.st_size);
    }
}

int main(int count, char **arguments) {
    NEEDS(checks_seal_by_page());
    static char output[BUFSIZ];
    setbuf(stdout, output), signal(SIGPIPE, SIG_IGN);
    for (size_t i = 0; i < sizeof bytes; i++) bytes[i] = draw(256);
    for (long round = 0; round < (count > 2 ? atol(arguments[2]) : 200); round++) {
        printf("-- seed %lu\n", state = (count > 2 ? atol(arguments[1]) : 1) + round);
        for (int i = 0; i < 2; i++) files[i] = MUST(memfd_create("file", MFD_ALLOW_SEALING));
        for (int slot = FIRST; slot < FIRST + 3; slot++) reopen(slot);
        make_pipe(FIRST + 3, FIRST + 4), make_pipe(FIRST + 5, FIRST + 6);
        for (int i = 0; i < STEPS; i++) {
            int fd = FIRST + draw(SLOTS), other = FIRST + draw(SLOTS);
            const char *text;
            size = draw(10) ? draw(5000) : 0, offset = draw(6000);
            long result = step(fd, other, &text);
            printf("%s: %d %d %ld %ld %lx: %ld %s\n", text, fd, other, size, offset, flags, result, result < 0 ? strerrorname_np(errno) : "");
        }
        close_range(3, ~0u, 0);
    }
}
