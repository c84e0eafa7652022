// Makes one kind of call a given number of times, checking every answer. The count is fixed, so
// nothing that the simulator does to virtual time shortens the loop.
//   calls recv|clock|futex COUNT
#include <errno.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { WAIT_PRIVATE = 128, WAKE_PRIVATE = 129 };

static long count;
static int turn;

static void receive_nothing(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), stream = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, length) || listen(listener, 1)) abort();
    if (getsockname(listener, (void *)&address, &length)) abort();
    if (connect(stream, (void *)&address, length)) abort();
    char buffer[512];
    for (long i = 0; i < count; i++)
        if (recv(stream, buffer, sizeof buffer, MSG_DONTWAIT) != -1 || errno != EAGAIN) abort();
}

static void read_clock(void) {
    long long last = 0;
    for (long i = 0; i < count; i++) {
        struct timespec now;
        clock_gettime(CLOCK_MONOTONIC, &now);
        long long nanos = now.tv_sec * 1000000000LL + now.tv_nsec;
        if (nanos < last) abort();
        last = nanos;
    }
}

static void *hand_over(void *argument) {
    int me = argument != 0;
    for (long i = 0; i < count / 2; i++) {
        while (__atomic_load_n(&turn, __ATOMIC_ACQUIRE) != me) syscall(SYS_futex, &turn, WAIT_PRIVATE, !me, 0, 0, 0);
        __atomic_store_n(&turn, !me, __ATOMIC_RELEASE);
        syscall(SYS_futex, &turn, WAKE_PRIVATE, 1, 0, 0, 0);
    }
    return 0;
}

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    count = atol(argv[2]);
    if (!strcmp(argv[1], "recv")) receive_nothing();
    else if (!strcmp(argv[1], "clock")) read_clock();
    else {
        pthread_t other;
        pthread_create(&other, 0, hand_over, &other);
        hand_over(0);
        pthread_join(other, 0);
    }
}
