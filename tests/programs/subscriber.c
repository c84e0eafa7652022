// Clients that bind no socket, and servers that go on sending to them for a while. All that they do depends on the
// time and order of all that they hear. Servers have the first addresses, from 11.0.0.1 on.
//   subscriber serve GAP_US STRAY_US HOSTS   At STRAY_US, unless that is 0, it writes to all HOSTS unasked.
//   subscriber ask GAP_US STOP_US SERVERS    At STOP_US, unless that is 0, it makes a call that stops the run.
#include <arpa/inet.h>
#include <poll.h>
#include <sys/random.h>
#include <time.h>

#include "guest.h"

enum { SUBSCRIPTIONS = 64, PORT = 7000 };

static struct { unsigned long history; char rest[1400]; } message;
static struct { struct sockaddr_in client; int left; } subscriptions[SUBSCRIPTIONS];
static unsigned long history;

static long draw(long bound) {
    uint32_t value;
    MUST(getrandom(&value, sizeof value, 0));
    return (value + history) % bound;
}

static long now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static struct sockaddr_in host(long index) {
    return (struct sockaddr_in){AF_INET, htons(PORT), {htonl(0x0b000001 + index)}};
}

static void say(int fd, struct sockaddr_in to, long bytes) {
    message.history = history;
    sendto(fd, &message, bytes, 0, (void *)&to, sizeof to);
}

// Returns whether a datagram has come before that time.
static int hear(int fd, long until_us, struct sockaddr_in *from) {
    long left_us = until_us - now_us();
    struct timespec patience = {left_us / 1000000, left_us % 1000000 * 1000};
    if (left_us <= 0 || ppoll(&(struct pollfd){fd, POLLIN}, 1, &patience, 0) <= 0) return 0;
    if (recvfrom(fd, &message, sizeof message, MSG_DONTWAIT, (void *)from, &(socklen_t){sizeof *from}) <= 0) return 0;
    history = history * 31 + message.history + now_us();
    return 1;
}

static void serve(long gap_us, long stray_at_us, long hosts) {
    int fd = MUST(socket(AF_INET, SOCK_DGRAM, 0));
    MUST(bind(fd, (void *)&(struct sockaddr_in){AF_INET, htons(PORT)}, sizeof(struct sockaddr_in)));
    for (;;) {
        struct sockaddr_in from;
        for (long until_us = now_us() + 1 + draw(2 * gap_us); hear(fd, until_us, &from);) {
            if (from.sin_port == htons(PORT)) continue;
            long place = draw(SUBSCRIPTIONS);
            subscriptions[place].client = from, subscriptions[place].left = 4;
            say(fd, from, 16);
        }
        for (int place = 0; place < SUBSCRIPTIONS; place++) {
            if (subscriptions[place].left-- <= 0) continue;
            // A long burst overfills a mailbox.
            for (long count = draw(400) ? 1 : 300; count > 0; count--) say(fd, subscriptions[place].client, sizeof message);
        }
        if (stray_at_us && now_us() > stray_at_us) {
            for (long index = 0; index < hosts; index++) say(fd, host(index), 16);
            stray_at_us = 0;
        }
    }
}

static void ask(long gap_us, long stop_at_us, long servers) {
    int fd = MUST(socket(AF_INET, SOCK_DGRAM, 0));
    for (struct sockaddr_in server = host(draw(servers)), from;;) {
        if (!draw(8)) server = host(draw(servers));
        say(fd, server, 16);
        for (long until_us = now_us() + 1 + draw(2 * gap_us); hear(fd, until_us, &from);) {}
        if (stop_at_us && now_us() > stop_at_us) syscall(SYS_kexec_load + 1000);
    }
}

int main(int, char **words) {
    long at_us = atol(words[3]) ? now_us() + atol(words[3]) : 0;
    (strcmp(words[1], "serve") ? ask : serve)(atol(words[2]), at_us, atol(words[4]));
}
