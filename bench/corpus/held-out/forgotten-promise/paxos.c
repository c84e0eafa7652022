// A register kept by Paxos, with three acceptors and two proposers. An acceptor syncs what it accepts, but keeps a promise only
// in memory. A proposer takes over when the other has been silent, and steps down when it can't get a majority.
// Usage: paxos acceptor|proposer INDEX
#include "corpus.h"

enum { ACCEPTORS = 3, MAJORITY = 2 };
static const double BEAT = 0.2, SILENCE = 0.8, PATIENCE = 0.3;

struct proposal { long ballot, serial, value; };
struct message { enum { PREPARE, ACCEPT, GRANTED, REFUSED, HEARTBEAT } kind; long id; struct proposal proposal; };

static int fd;
static long highest_ballot;

static int is_later(struct proposal a, struct proposal b) { return a.ballot != b.ballot ? a.ballot > b.ballot : a.serial > b.serial; }

static void acceptor(void) {
    struct { long promised; struct proposal accepted; } state = {0};
    struct sockaddr_in from;
    load("state", &state, sizeof state);
    printf("started, having promised ballot %ld\n", state.promised);
    for (struct message message;;) {
        if (!receive(fd, &message, sizeof message, &from, 60)) continue;
        struct message reply = {REFUSED, message.id, {state.promised}};
        if (message.proposal.ballot >= state.promised) {
            state.promised = message.proposal.ballot;
            if (message.kind == ACCEPT && is_later(message.proposal, state.accepted)) state.accepted = message.proposal;
            if (message.kind == ACCEPT || FIXED) save("state", &state, sizeof state);
            if (message.kind == PREPARE) printf("promised ballot %ld\n", state.promised);
            reply = (struct message){GRANTED, message.id, state.accepted};
        }
        send_to(fd, from, &reply, sizeof reply);
    }
}

// Asks two acceptors, and the third only if they don't both agree in time. Gives the latest proposal that they had accepted.
static int ask_majority(int kind, struct proposal proposal, struct proposal *latest) {
    struct message request = {kind, lrand48(), proposal}, reply;
    struct sockaddr_in from;
    unsigned granted = 0, first = lrand48() % ACCEPTORS;
    *latest = (struct proposal){0};
    for (int i = 0; i < ACCEPTORS; i++) {
        send_to(fd, host((first + i) % ACCEPTORS), &request, sizeof request);
        for (double end = now() + PATIENCE; i + 1 >= MAJORITY && now() < end && receive(fd, &reply, sizeof reply, &from, end - now());) {
            highest_ballot = fmax(highest_ballot, reply.proposal.ballot);
            if (reply.id != request.id || reply.kind != GRANTED) continue;
            if (is_later(reply.proposal, *latest)) *latest = reply.proposal;
            granted |= 1 << ntohl(from.sin_addr.s_addr) % 8;
            if (__builtin_popcount(granted) == MAJORITY) return 1;
        }
    }
    return 0;
}

// Reads the register, or swaps its value for a new one. Even a read must be accepted by a majority.
static int operate(struct proposal *current) {
    int is_read = drand48() < 0.3;
    long old = current->value;
    char operation[96];
    struct proposal ignored;
    current->serial++;
    if (!is_read) current->value = 1 + lrand48();
    char *end = operation + sprintf(operation, is_read ? "\"read\", \"value\": " : "\"cas\", \"value\": [");
    end += old ? sprintf(end, "%ld", old) : sprintf(end, "null");
    if (!is_read) sprintf(end, ", %ld]", current->value);
    printf("history: {\"type\": \"invoke\", \"f\": %s}\n", operation);
    int is_done = ask_majority(ACCEPT, *current, &ignored);
    printf("history: {\"type\": \"%s\", \"f\": %s}\n", is_done ? "ok" : "info", operation);
    return is_done;
}

static void lead(int me) {
    long ballot = (highest_ballot / 2 + 1) * 2 + me;
    struct proposal current;
    highest_ballot = ballot;
    save("ballot", &ballot, sizeof ballot);
    if (!ask_majority(PREPARE, (struct proposal){ballot}, &current)) return;
    printf("taking over with ballot %ld\n", current.ballot = ballot);
    for (struct message beat = {HEARTBEAT, 0, current};; rest(BEAT)) {
        send_to(fd, host(ACCEPTORS + !me), &beat, sizeof beat);
        if (drand48() < BEAT && !operate(&current)) break;
    }
    printf("stepping down\n");
}

static void proposer(int me) {
    load("ballot", &highest_ballot, sizeof highest_ballot);
    for (struct message message;; lead(me))
        while (receive(fd, &message, sizeof message, NULL, SILENCE + drand48() * BEAT))
            highest_ballot = fmax(highest_ballot, message.proposal.ballot);
}

int main(int, char **argv) {
    start();
    fd = serve(SOCK_DGRAM);
    // A predecessor may have been killed between a rename and its sync.
    NEED(!fsync(open(".", O_RDONLY)));
    strcmp(argv[1], "acceptor") ? proposer(atoi(argv[2])) : acceptor();
}
