// Pipes: capacity counted in pages, atomic writes, packets, hang-ups and signals.
#include "guest.h"
#include <poll.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>

static char buffer[1 << 18];
static int ends[2];

static int events(int fd) {
    struct pollfd entry = {fd, POLLIN | POLLOUT};
    MUST(poll(&entry, 1, 0));
    return entry.revents;
}

static long fill(long step) {
    long total = 0, written;
    MUST(pipe2(ends, O_NONBLOCK));
    while ((written = write(ends[1], buffer, step)) > 0) total += written;
    return total;
}

static void capacity(void) {
    SHOW(fill(16));
    SHOW(fill(3000));
    SHOW(fill(5000));
    SHOW(fill(100000));
    SHOW(read(ends[0], buffer, 100));
    SHOW(events(ends[1]));
    SHOW(read(ends[0], buffer, 4000));
    SHOW(events(ends[1]));
    SHOW(write(ends[1], buffer, 5000));
    SHOW(fcntl(ends[0], F_SETPIPE_SZ, 4096));
    SHOW(fcntl(ends[0], F_SETPIPE_SZ, 70000));
    SHOW(fcntl(ends[1], F_GETPIPE_SZ));
    int unread;
    SHOW(ioctl(ends[1], FIONREAD, &unread) ?: unread);
}

static void ends_closing(void) {
    struct stat status;
    SHOW(pipe2(ends, O_APPEND));
    SHOW(syscall(SYS_pipe2, 8L, 0));
    MUST(pipe2(ends, O_NONBLOCK));
    SHOW(fcntl(ends[0], F_GETFL));
    SHOW(fcntl(ends[1], F_GETFL));
    SHOW(fstat(ends[0], &status) ?: status.st_mode);
    SHOW(lseek(ends[0], 0, SEEK_CUR));
    SHOW(pread(ends[0], buffer, 1, 0));
    SHOW(read(ends[0], buffer, 0));
    SHOW(read(ends[0], buffer, 1));
    SHOW(write(ends[1], "ab", 2));
    SHOW(syscall(SYS_read, ends[0], 8L, 1));
    close(ends[1]);
    SHOW(events(ends[0]));
    SHOW(read(ends[0], buffer, 9));
    SHOW(events(ends[0]));
    SHOW(read(ends[0], buffer, 9));
    MUST(pipe(ends));
    close(ends[0]);
    SHOW(events(ends[1]));
    IN_CHILD(signal(SIGPIPE, SIG_DFL), SHOW(write(ends[1], "", 0)), SHOW(write(ends[1], "a", 1)));
    IN_CHILD(signal(SIGPIPE, SIG_IGN), SHOW(write(ends[1], "a", 1)));
}

// As a program does that the shell gives `<(command)`.
static void reopened(void) {
    MUST(pipe(ends));
    MUST(dup2(ends[0], 63)), close(ends[1]);
    SHOW(events(MUST(open("/dev/fd/63", O_RDONLY))));
    MUST(mkfifo("early", 0600));
    int early = MUST(open("early", O_RDONLY | O_NONBLOCK));
    SHOW(events(early));
    close(MUST(open("early", O_WRONLY)));
    SHOW(events(early));
}

// The writer may not run again until the path is gone.
static int survives_removal(void) {
    MUST(mkfifo("fifo", 0600));
    pid_t child = MUST(fork());
    if (child == 0) _exit(write(MUST(open("fifo", O_WRONLY | O_CREAT, 0600)), "abc", 3));
    usleep(2000);
    int reader = MUST(open("fifo", O_RDONLY));
    MUST(unlink("fifo"));
    int is_right = read(reader, buffer, 9) == 3;
    waitpid(child, NULL, 0), close(reader);
    return is_right && access("fifo", F_OK) == -1;
}

static void packets(void) {
    MUST(pipe2(ends, O_DIRECT));
    MUST(write(ends[1], "abc", 3));
    MUST(write(ends[1], buffer, 5000));
    SHOW(read(ends[0], buffer, 2));
    SHOW(read(ends[0], buffer, 9000));
    SHOW(read(ends[0], buffer, 9000));
}

static void blocking(void) {
    MUST(pipe(ends));
    for (size_t i = 0; i < sizeof buffer; i++) buffer[i] = i % 251;
    if (fork() == 0) _exit(write(ends[1], buffer, sizeof buffer) != sizeof buffer);
    close(ends[1]);
    long total = 0, wrong = 0, count;
    unsigned char part[7000];
    while ((count = read(ends[0], part, sizeof part)) > 0)
        for (long i = 0; i < count; i++) wrong += part[i] != total++ % 251;
    int status;
    wait(&status);
    printf("read %ld, %ld wrong, status %d\n", total, wrong, status);
}

static void nothing(int signal) {}

static void interrupted(void) {
    MUST(pipe(ends));
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing}, NULL);
    ualarm(5000, 5000);
    SHOW(read(ends[0], buffer, 1));
    SHOW(write(ends[1], buffer, sizeof buffer));
    ualarm(0, 0);
}

static void asynchronous(void) {
    sigset_t set;
    siginfo_t info;
    sigemptyset(&set), sigaddset(&set, SIGIO), sigaddset(&set, SIGRTMIN);
    sigprocmask(SIG_BLOCK, &set, NULL);
    MUST(pipe(ends));
    SHOW(fcntl(ends[0], F_SETOWN, getpid()));
    SHOW(fcntl(ends[0], F_GETOWN) == getpid());
    SHOW(fcntl(ends[0], F_SETFL, O_ASYNC));
    MUST(write(ends[1], "a", 1));
    SHOW(sigtimedwait(&set, &info, &(struct timespec){0}));
    SHOW(fcntl(ends[0], F_SETSIG, SIGRTMIN));
    MUST(write(ends[1], "a", 1));
    SHOW(sigtimedwait(&set, &info, &(struct timespec){0}));
    printf("code %d, band %ld, descriptor %d\n", info.si_code, info.si_band, info.si_fd == ends[0]);

    int silent[] = {signalfd(-1, &set, 0), eventfd(0, 0), epoll_create1(0)};
    for (int i = 0; i < 3; i++) {
        MUST(fcntl(silent[i], F_SETOWN, getpid())), MUST(fcntl(silent[i], F_SETSIG, SIGRTMIN));
        SHOW(fcntl(silent[i], F_SETFL, O_ASYNC) ?: fcntl(silent[i], F_GETFL) & O_ASYNC);
    }
    raise(SIGRTMIN);
    SHOW(sigtimedwait(&set, &info, &(struct timespec){0}));
    SHOW(sigtimedwait(&set, &info, &(struct timespec){0}));
}

static void show_first_event(const char *what) {
    sigset_t set;
    siginfo_t info;
    sigemptyset(&set), sigaddset(&set, SIGRTMIN);
    MUST(sigwaitinfo(&set, &info));
    printf("%s: code %d, band %ld\n", what, info.si_code, info.si_band);
}

static void asynchronous_socket(void) {
    int pair[2];
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    MUST(fcntl(pair[0], F_SETOWN, getpid())), MUST(fcntl(pair[0], F_SETSIG, SIGRTMIN));
    MUST(fcntl(pair[0], F_SETFL, O_ASYNC));
    MUST(shutdown(pair[1], SHUT_WR));
    show_first_event("shutdown");
    MUST(close(pair[1]));
    show_first_event("close");
}

int main(void) {
    capacity();
    ends_closing();
    reopened();
    int survived = 0;
    while (survived < 20 && survives_removal()) survived++;
    SHOW(survived);
    packets();
    blocking();
    interrupted();
    asynchronous();
    asynchronous_socket();
    return 0;
}
