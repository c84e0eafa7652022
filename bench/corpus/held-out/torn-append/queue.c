// A durable queue. Its server syncs each record before it acknowledges it. If an append fails, the server tells nobody that it
// worked, and carries on, but it leaves the half-written record in the log. Recovery takes that for the log's end.
// Usage: queue server|client
#include "corpus.h"

struct record { long serial; char body[1000]; long checksum; };
struct reply { long request, length; };

static long checksum(const struct record *record) { return record->serial * 2654435761 + 1; }

static long recover(int log) {
    struct record record;
    long length = 0;
    ssize_t size;
    while ((size = pread(log, &record, sizeof record, length * sizeof record)) == sizeof record &&
           record.serial == length && record.checksum == checksum(&record))
        length++;
    NEED(size >= 0 && !ftruncate(log, length * sizeof record) && !fsync(log) && !fsync(open(".", O_RDONLY)));
    printf(size ? "recovered %ld records, and dropped a torn tail\n" : "recovered %ld records\n", length);
    return length;
}

static void server(void) {
    int log = open("log", O_RDWR | O_CREAT | O_APPEND, 0644);
    NEED(log >= 0);
    long length = recover(log), request;
    struct sockaddr_in from;
    for (int fd = serve(SOCK_DGRAM);;) {
        if (!receive(fd, &request, sizeof request, &from, 60)) continue;
        struct record record = {length};
        record.checksum = checksum(&record);
        if (!write_all(log, &record, sizeof record) || fdatasync(log)) {
            printf("can't append: %s\n", strerror(errno));
            if (FIXED) NEED(!ftruncate(log, length * sizeof record) && !fsync(log));
            continue;
        }
        send_to(fd, from, &(struct reply){request, ++length}, sizeof(struct reply));
    }
}

static void client(void) {
    int fd = serve(SOCK_DGRAM);
    struct reply reply;
    for (long request = 0, length = 0;; request++) {
        rest(gap(0.1));
        send_to(fd, host(0), &request, sizeof request);
        while (receive(fd, &reply, sizeof reply, NULL, 0.5)) {
            if (reply.request != request) continue;
            if (reply.length <= length) BUG("the queue had %ld records, and now has %ld\n", length, reply.length - 1);
            length = reply.length;
            break;
        }
    }
}

int main(int, char **argv) {
    start();
    strcmp(argv[1], "server") ? client() : server();
}
