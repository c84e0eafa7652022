// Small routines for the corpus's C programs. A line that begins with "BUG" means that the bug has shown.
// Any other error ends the program with status 2, and names that error.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#define BUG(...) (fprintf(stderr, "BUG: " __VA_ARGS__), exit(1))
#define NEED(condition) ((condition) ? (void)0 : (perror(#condition), exit(2)))
#define PORT 7000

static inline void start(void) {
    long seed;
    NEED(getrandom(&seed, sizeof seed, 0) == sizeof seed);
    srand48(seed);
    signal(SIGPIPE, SIG_IGN);
    setvbuf(stdout, NULL, _IOLBF, 0);
}

static inline double now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec + t.tv_nsec / 1e9;
}

static inline struct timespec span(double seconds) {
    if (seconds < 0) seconds = 0;
    return (struct timespec){seconds, fmod(seconds, 1) * 1e9};
}

static inline void rest(double seconds) {
    struct timespec t = span(seconds);
    while (nanosleep(&t, &t)) {}
}

static inline int wait_for(struct pollfd *fds, int count, double seconds) {
    struct timespec t = span(seconds + 1e-6);
    return ppoll(fds, count, &t, NULL);
}

static inline double gap(double mean) { return -mean * log(1 - drand48()); }

// The address of host `index` in a group that starts at 10.1.0.1.
static inline struct sockaddr_in host(int index) {
    return (struct sockaddr_in){AF_INET, htons(PORT), {htonl(0x0a010001 + index)}};
}

static inline int no_delay(int fd) {
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    return fd;
}

static inline int serve(int type) {
    int fd = socket(AF_INET, type, 0);
    struct sockaddr_in any = {AF_INET, htons(PORT)};
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    NEED(!bind(fd, (void *)&any, sizeof any));
    NEED(type == SOCK_DGRAM || !listen(fd, 256));
    return fd;
}

static inline int dial(int index) {
    for (struct sockaddr_in to = host(index);; rest(0.1)) {
        int fd = no_delay(socket(AF_INET, SOCK_STREAM, 0));
        if (!connect(fd, (void *)&to, sizeof to)) return fd;
        close(fd);
    }
}

static inline int read_all(int fd, void *data, size_t size) {
    for (ssize_t n; size; data = (char *)data + n, size -= n)
        if ((n = read(fd, data, size)) <= 0) return 0;
    return 1;
}

static inline int write_all(int fd, const void *data, size_t size) {
    for (ssize_t n; size; data = (const char *)data + n, size -= n)
        if ((n = write(fd, data, size)) <= 0) return 0;
    return 1;
}

// Replaces a file so that any crash leaves its old contents or its new ones.
static inline void save(const char *name, const void *data, size_t size) {
    int fd = open("new", O_WRONLY | O_CREAT | O_TRUNC, 0644);
    NEED(fd >= 0 && write_all(fd, data, size) && !fsync(fd) && !close(fd) && !rename("new", name));
    fd = open(".", O_RDONLY);
    NEED(!fsync(fd) && !close(fd));
}

// Reads what `save` wrote, and leaves `data` alone if there is no such file.
static inline void load(const char *name, void *data, size_t size) {
    int fd = open(name, O_RDONLY);
    NEED(fd < 0 ? errno == ENOENT : read_all(fd, data, size) && !close(fd));
}

static inline void send_to(int fd, struct sockaddr_in to, const void *data, size_t size) {
    sendto(fd, data, size, 0, (void *)&to, sizeof to);
}

// Waits for a datagram of this size. `from` may be null.
static inline int receive(int fd, void *data, size_t size, struct sockaddr_in *from, double seconds) {
    socklen_t length = sizeof *from;
    return wait_for(&(struct pollfd){fd, POLLIN}, 1, seconds) > 0 &&
           recvfrom(fd, data, size, MSG_DONTWAIT, (void *)from, from ? &length : NULL) == (ssize_t)size;
}
