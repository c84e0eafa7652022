// A broker with transactions, and a producer that sends a request again on a new connection if it gets no reply. Writes are
// numbered, so a repeated one does no harm. A request to commit or abort names no transaction, so one that arrives late on an old
// connection ends whichever is open then. Usage: transactions broker|producer
#include "corpus.h"

enum { CONNECTIONS = 64 };
static const double TIMEOUT = 2, TRANSACTION_GAP = 0.3, WORK = 0.02;

struct request { enum { WRITE, COMMIT, ABORT } kind; long transaction, serial; };

static struct { long transaction, serial, pending, committed; } state;

static void apply(struct request request) {
    if (request.kind == WRITE) {
        if (request.serial <= state.serial) return;
        state.transaction = request.transaction, state.serial = request.serial, state.pending++;
    } else {
        if (FIXED && request.transaction != state.transaction) return;
        if (request.kind == COMMIT) state.committed += state.pending;
        state.pending = 0;
    }
    save("state", &state, sizeof state);
}

static void broker(void) {
    // A predecessor may have died before its last sync.
    load("state", &state, sizeof state);
    save("state", &state, sizeof state);
    struct pollfd fds[1 + CONNECTIONS] = {{serve(SOCK_STREAM), POLLIN}};
    for (int count = 1;;) {
        if (wait_for(fds, count, 60) <= 0) continue;
        for (int i = count - 1; i > 0; i--) {
            struct request request;
            if (!fds[i].revents) continue;
            if (read_all(fds[i].fd, &request, sizeof request)) {
                apply(request);
                write_all(fds[i].fd, &state.committed, sizeof state.committed);
            } else {
                close(fds[i].fd);
                fds[i] = fds[--count];
            }
        }
        if (fds[0].revents && count <= CONNECTIONS) fds[count++] = (struct pollfd){accept(fds[0].fd, NULL, NULL), POLLIN};
    }
}

// Returns how many records the broker has committed.
static long call(int *fd, struct request request) {
    for (long committed;; close(*fd), *fd = dial(0)) {
        if (write_all(*fd, &request, sizeof request) && wait_for(&(struct pollfd){*fd, POLLIN}, 1, TIMEOUT) > 0 &&
            read_all(*fd, &committed, sizeof committed))
            return committed;
        printf("no reply to %s\n", request.kind == WRITE ? "a write" : "the end of a transaction");
    }
}

static void producer(void) {
    int fd = dial(0);
    for (long transaction = 1, serial = 0, expected = 0;; transaction++, rest(gap(TRANSACTION_GAP))) {
        int writes = 1 + lrand48() % 3, ending = drand48() < 0.8 ? COMMIT : ABORT;
        for (int i = 0; i < writes; i++, rest(gap(WORK))) call(&fd, (struct request){WRITE, transaction, ++serial});
        if (ending == COMMIT) expected += writes;
        long committed = call(&fd, (struct request){ending, transaction});
        if (committed != expected) BUG("%ld records are committed, and %ld should be\n", committed, expected);
    }
}

int main(int, char **argv) {
    start();
    strcmp(argv[1], "broker") ? producer() : broker();
}
