// A service whose IDs must only grow. An ID is the calendar time in milliseconds. When the clock steps back, the server counts on
// from its last ID until the clock has caught up, but it has that ID only in memory. Usage: ids server|client
#include "corpus.h"

enum { RESERVED_MS = 5000 };
struct reply { long request, id; };

static long calendar_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_REALTIME, &t);
    return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

static void server(void) {
    int fd = serve(SOCK_DGRAM), was_behind = 0;
    long reserved = 0, request;
    struct sockaddr_in from;
    NEED(!fsync(open(".", O_RDONLY)));  // A predecessor may have been killed between a rename and its sync.
    load("reserved", &reserved, sizeof reserved);
    printf("started\n");
    for (long id = reserved;;) {
        if (!receive(fd, &request, sizeof request, &from, 60)) continue;
        long time = calendar_ms();
        int is_behind = time + 100 < id;
        if (is_behind != was_behind) printf((was_behind = is_behind) ? "the clock is behind\n" : "the clock has caught up\n");
        id = time > id ? time : id + 1;
        // The fix is to record on disk how far the IDs may have got.
        if (FIXED && id > reserved) reserved = id + RESERVED_MS, save("reserved", &reserved, sizeof reserved);
        send_to(fd, from, &(struct reply){request, id}, sizeof(struct reply));
    }
}

static void client(void) {
    int fd = serve(SOCK_DGRAM);
    struct reply reply;
    for (long request = 0, id = 0;; request++) {
        rest(gap(0.1));
        send_to(fd, host(0), &request, sizeof request);
        while (receive(fd, &reply, sizeof reply, NULL, 0.5)) {
            if (reply.request != request) continue;
            if (reply.id <= id) BUG("got ID %ld after %ld\n", reply.id, id);
            id = reply.id;
            break;
        }
    }
}

int main(int, char **argv) {
    start();
    strcmp(argv[1], "server") ? client() : server();
}
