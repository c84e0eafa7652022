// A leader makes revisions, two members copy them, and a client watches them at one member or the other. A member that is behind
// keeps a watch for a future revision waiting. But when it restores a snapshot, it moves the watch to the snapshot's end, even if
// that is backwards. Usage: watch leader|member|client
#include "corpus.h"

enum { MEMBERS = 2, LEADER = MEMBERS, SNAPSHOT_EVERY = 10, KEPT_BEFORE_SNAPSHOT = 15, KEYS = 37 };
static const double WRITE_GAP = 0.2, PULL_GAP = 0.25, SILENCE = 3, WATCH_LIFE = 20;

struct update { long after, revision, is_snapshot; };

static long revision;

static void advance(long to) {
    revision = to;
    save("revision", &revision, sizeof revision);
}

static void leader(void) {
    int fd = serve(SOCK_DGRAM);
    struct sockaddr_in from;
    for (long copied;; advance(revision + 1))
        for (double end = now() + gap(WRITE_GAP); now() < end;) {
            if (!receive(fd, &copied, sizeof copied, &from, end - now())) continue;
            long snapshot = revision - revision % SNAPSHOT_EVERY, is_compacted = copied < snapshot - KEPT_BEFORE_SNAPSHOT;
            send_to(fd, from, &(struct update){copied, is_compacted ? snapshot : revision, is_compacted}, sizeof(struct update));
        }
}

static void member(void) {
    struct pollfd fds[] = {{serve(SOCK_DGRAM), POLLIN}, {serve(SOCK_STREAM), POLLIN}};
    int watch = -1;
    long next_event = 0;
    for (double pull_at = 0;;) {
        if (now() >= pull_at) {
            send_to(fds[0].fd, host(LEADER), &revision, sizeof revision);
            pull_at = now() + PULL_GAP;
        }
        if (wait_for(fds, 2, pull_at - now()) <= 0) continue;
        if (fds[1].revents) {
            close(watch);
            watch = no_delay(accept(fds[1].fd, NULL, NULL));
            if (!read_all(watch, &next_event, sizeof next_event)) close(watch), watch = -1;
            else if (next_event > revision + 1) printf("a watch waits for a future revision\n");
        }
        struct update update = {0};
        int is_news = fds[0].revents && receive(fds[0].fd, &update, sizeof update, NULL, 0) && update.after == revision &&
                      update.revision > revision;
        if (is_news) advance(update.revision);
        for (; watch >= 0 && next_event <= revision; next_event++) write_all(watch, &next_event, sizeof next_event);
        if (is_news && update.is_snapshot) {
            printf("restored a snapshot\n");
            if (!FIXED) next_event = revision + 1;
        }
    }
}

// Watches one of the keys, which are written in turn: other revisions are only notices of progress. Goes on at the other member
// when a watch is silent, broken or old.
static void client(void) {
    for (long wanted = 1, event, at = lrand48() % MEMBERS;; at = (at + 1) % MEMBERS, rest(0.1)) {
        int fd = no_delay(socket(AF_INET, SOCK_STREAM, 0));
        struct sockaddr_in to = host(at);
        struct timeval patience = {SILENCE};
        setsockopt(fd, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience);
        setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
        if (!connect(fd, (void *)&to, sizeof to) && write_all(fd, &wanted, sizeof wanted))
            for (double end = now() + WATCH_LIFE * (0.5 + drand48()); now() < end && read_all(fd, &event, sizeof event);) {
                if (event % KEYS == 0 && event != wanted) BUG("got revision %ld after %ld\n", event, wanted - 1);
                wanted = fmax(wanted, event + 1);
            }
        close(fd);
    }
}

int main(int, char **argv) {
    start();
    if (!strcmp(argv[1], "client")) client();
    // A predecessor may have died before its last sync.
    load("revision", &revision, sizeof revision);
    advance(revision);
    strcmp(argv[1], "leader") ? member() : leader();
}
