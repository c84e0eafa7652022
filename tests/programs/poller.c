// Loops of calls that wait for an alarm. The argument says which calls.
#include "task.h"

#include <netinet/in.h>
#include <sys/socket.h>

static volatile sig_atomic_t has_rung;

static void on_alarm(int signal, siginfo_t *info, void *context) { has_rung = 1; }

static long microseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    char bytes[16];
    int pair[2], null = open("/dev/null", O_WRONLY);
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    handle(SIGALRM, on_alarm, 0);
    long due = microseconds() + 3000000;
    if (strcmp(way, "deadline")) alarm(3);
    for (int turn = 0; !has_rung; turn++) {
        if (!strcmp(way, "yield")) sched_yield();
        if (!strcmp(way, "file")) {
            int file = open("/etc/hostname", O_RDONLY);
            read(file, bytes, sizeof bytes);
            close(file);
        }
        if (!strcmp(way, "connect")) {
            struct sockaddr_in nobody = {AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}};
            int caller = socket(AF_INET, SOCK_STREAM, 0);
            connect(caller, (struct sockaddr *)&nobody, sizeof nobody);
            close(caller);
        }
        if (!strcmp(way, "write")) write(null, ".", 1);
        if (!strcmp(way, "nap")) usleep(1);
        if (!strcmp(way, "search")) kill(100000 + turn, 0);
        if (!strcmp(way, "long-round")) kill(100000 + turn % 100000, 0);
        if (!strcmp(way, "descriptors"))
            for (int fd = 100; fd < 300; fd++) fcntl(fd, F_GETFL);
        if (!strcmp(way, "deadline")) {
            for (int call = 0; call < 200; call++) sched_yield();
            has_rung = microseconds() >= due;
        }
        // A benchmark that runs for a fixed time, and grows its heap every round or every hundredth.
        if (!strcmp(way, "benchmark") || !strcmp(way, "frugal-benchmark")) {
            if (way[0] == 'b' || turn % 100 == 0) sbrk(4096);
            has_rung = microseconds() >= due;
            if (turn > 500000) return puts("too many rounds"), 1;
        }
        if (!strcmp(way, "traffic")) write(pair[0], "ping", 4), read(pair[1], bytes, 4);
    }
    printf("%ld\n", microseconds() - due);
}
