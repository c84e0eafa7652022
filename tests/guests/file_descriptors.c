// Descriptors and the open files behind them: duplication, flags, positions, vectors.
#include "guest.h"
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/uio.h>

static void duplication(int fd) {
    SHOW(dup(-1));
    SHOW(dup2(fd, fd) == fd);
    SHOW(dup2(90, 90));
    SHOW(dup2(fd, -1));
    SHOW(dup3(fd, fd, 0));
    SHOW(dup3(fd, 50, O_NONBLOCK));
    SHOW(dup3(fd, 50, O_CLOEXEC));
    SHOW(fcntl(50, F_GETFD));
    SHOW(fcntl(50, F_DUPFD, 50));
    SHOW(fcntl(51, F_GETFD));
    SHOW(fcntl(50, F_DUPFD_CLOEXEC, 50));
    SHOW(fcntl(50, F_DUPFD, -1));
    SHOW(ioctl(52, FIONCLEX) + fcntl(52, F_GETFD));
    SHOW(close_range(51, 50, 0));
    SHOW(close_range(51, 52, CLOSE_RANGE_CLOEXEC) + fcntl(52, F_GETFD));
    SHOW(close_range(51, ~0U, 0));
    SHOW(close(52));
    SHOW(close(50));
    MUST(setrlimit(RLIMIT_NOFILE, &(struct rlimit){64, 64}));
    SHOW(dup2(fd, 64));
    SHOW(fcntl(fd, F_DUPFD, 64));
    SHOW(fcntl(fd, F_DUPFD, 63));
    SHOW(fcntl(fd, F_DUPFD, 63));
}

static void flags(int fd) {
    int copy = dup(fd);
    SHOW(fcntl(fd, F_GETFL));
    SHOW(fcntl(fd, F_SETFL, O_APPEND | O_RDONLY | O_TRUNC));
    SHOW(ioctl(fd, FIONBIO, &(int){1}));
    SHOW(fcntl(copy, F_GETFL));
    SHOW(fcntl(fd, F_SETFL, 0));
    SHOW(fcntl(fd, 9999));
    SHOW(fcntl(fd, F_GETPIPE_SZ));
    SHOW(ioctl(fd, TCGETS, (char[64]){0}));
    SHOW(fcntl(fd, F_GETOWN));
    SHOW(fcntl(fd, F_SETSIG, 65));
}

static void vectors(int fd) {
    char first[4] = "", second[8] = "";
    struct iovec out[] = {{"abc", 3}, {NULL, 0}, {"defg", 4}}, in[] = {{first, 3}, {second, 7}};
    int unread;
    SHOW(writev(fd, out, 3));
    SHOW(pwritev(fd, out, 1, 1));
    SHOW(pwritev2(fd, out, 1, 0, RWF_APPEND));
    SHOW(lseek(fd, 0, SEEK_CUR));
    SHOW(preadv(fd, in, 2, 0));
    printf("%s %s\n", first, second);
    SHOW(lseek(fd, 2, SEEK_SET));
    SHOW(ioctl(fd, FIONREAD, &unread) ?: unread);
    SHOW(preadv2(fd, in, 1, -1, 0));
    SHOW(readv(fd, in, 2));
    SHOW(readv(fd, in, 0));
    SHOW(syscall(SYS_readv, fd, in, 1025));
    SHOW(syscall(SYS_readv, fd, 8L, 1));
    SHOW(readv(fd, &(struct iovec){first, -1}, 1));
    SHOW(preadv2(fd, in, 1, 0, 1 << 20));
    SHOW(pread(fd, first, 1, -1));
    SHOW(syscall(SYS_pread64, fd, 8L, 1, 0L));
    SHOW(lseek(fd, 0, 9));
    SHOW(lseek(fd, -1, SEEK_SET));
    SHOW(read(open("file", O_WRONLY), first, 1));
    SHOW(write(open("file", O_RDONLY), first, 0));
    SHOW(read(open("file", O_PATH), first, 1));
}

int main(void) {
    int fd = MUST(open("file", O_RDWR | O_CREAT, 0600));
    flags(fd);
    vectors(fd);
    duplication(fd);
    return 0;
}
