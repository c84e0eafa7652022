// A log on two brokers, whose leader a controller picks from those that are in sync. A new follower asks the leader where its own
// last epoch ends, and cuts its log there. If the leader never had that epoch, the answer is about an earlier one, and the
// follower keeps records that the leader lacks. Usage: broker controller|INDEX
#include "corpus.h"

enum { BROKERS = 2, CONTROLLER = BROKERS, CAPACITY = 1024, BATCH = 16 };
static const double BEAT = 0.25, SESSION = 1.5, REBALANCE = 5, WRITE_GAP = 2.5;

struct record { int epoch, value; };
struct message {
    enum { HEARTBEAT, ROLES, ASK_END, END, FETCH, RECORDS } kind;
    int broker, epoch, id, log_epoch, offset, count, is_caught_up;
    unsigned long checksum;
    struct record records[BATCH];
};

static int fd, me, leader = -1, epoch, request_id, is_reconciled, is_caught_up;
static struct { int length; struct record records[CAPACITY]; } journal;

static void tell(int to, struct message message) { send_to(fd, host(to), &message, sizeof message); }
static int epoch_before(int offset) { return offset ? journal.records[offset - 1].epoch : 0; }
static void save_journal(void) { save("log", &journal, sizeof journal); }

static int end_of_epoch(int log_epoch) {
    int end = journal.length;
    while (epoch_before(end) > log_epoch) end--;
    return end;
}

static unsigned long checksum(int length) {
    unsigned long sum = 0;
    for (int i = 0; i < length; i++) sum = sum * 1000003 + journal.records[i].value;
    return sum;
}

// Only a follower that has caught up may lead. Broker 0 is preferred, and gets the lead back at the next rebalance.
static void controller(void) {
    double heard[BROKERS] = {0}, rebalance_at = 0;
    int is_follower_in_sync = 0;
    leader = 0, epoch = 1;
    for (struct message beat;;) {
        if (!receive(fd, &beat, sizeof beat, NULL, 60)) continue;
        heard[beat.broker] = now();
        if (now() - heard[!leader] > SESSION) is_follower_in_sync = 0;
        if (beat.broker != leader && beat.epoch == epoch && beat.is_caught_up) is_follower_in_sync = 1;
        int is_leader_gone = now() - heard[leader] > SESSION, is_rebalance = now() > rebalance_at;
        if (is_rebalance) rebalance_at = now() + REBALANCE;
        if (is_follower_in_sync && (is_leader_gone || (is_rebalance && leader != 0))) {
            leader = !leader, is_follower_in_sync = !is_leader_gone;
            printf("broker %d leads epoch %d\n", leader, ++epoch);
        }
        tell(beat.broker, (struct message){ROLES, leader, epoch});
    }
}

static void answer_follower(struct message request) {
    struct message reply = {request.kind == FETCH ? RECORDS : END, me, epoch, request.id};
    if (request.kind == ASK_END) {
        reply.offset = end_of_epoch(request.log_epoch);
        reply.log_epoch = epoch_before(reply.offset);
    } else {
        if (checksum(request.offset) != request.checksum) BUG("the logs differ before offset %d\n", request.offset);
        reply.count = fmin(BATCH, journal.length - request.offset);
        memcpy(reply.records, journal.records + request.offset, reply.count * sizeof(struct record));
    }
    tell(!me, reply);
}

static void follow(struct message reply) {
    request_id = 0, is_caught_up = reply.kind == RECORDS && reply.count < BATCH;
    if (reply.kind == END) {
        journal.length = fmin(reply.offset, FIXED ? end_of_epoch(reply.log_epoch) : journal.length);
        is_reconciled = !FIXED || epoch_before(journal.length) == reply.log_epoch;
        printf("cut the log to %d records\n", journal.length);
    }
    for (int i = 0; i < reply.count; i++) journal.records[journal.length++] = reply.records[i];
    if (reply.kind == END || reply.count) save_journal();
}

static void handle(struct message message) {
    if (message.kind == ROLES && message.epoch > epoch) {
        epoch = message.epoch, leader = message.broker, is_reconciled = is_caught_up = request_id = 0;
        printf("%s in epoch %d\n", leader == me ? "leading" : "following", epoch);
    }
    if (message.kind == ROLES || message.epoch != epoch) return;
    if (leader == me) answer_follower(message);
    else if (message.id == request_id) follow(message);
}

static void broker(void) {
    // A predecessor may have died before its last sync.
    load("log", &journal, sizeof journal);
    save_journal();
    for (struct message message;;) {
        tell(CONTROLLER, (struct message){HEARTBEAT, me, epoch, .is_caught_up = is_caught_up});
        is_caught_up = 0;
        if (leader == me && drand48() < BEAT / WRITE_GAP && journal.length < CAPACITY) {
            journal.records[journal.length++] = (struct record){epoch, lrand48()};
            save_journal();
        } else if (leader == !me) {
            request_id = 1 + lrand48() / 2;
            tell(leader, (struct message){is_reconciled ? FETCH : ASK_END, me, epoch, request_id, epoch_before(journal.length),
                                          journal.length, .checksum = checksum(journal.length)});
        }
        for (double end = now() + BEAT; now() < end;)
            if (receive(fd, &message, sizeof message, NULL, end - now())) handle(message);
    }
}

int main(int, char **argv) {
    start();
    fd = serve(SOCK_DGRAM);
    me = atoi(argv[1]);
    strcmp(argv[1], "controller") ? broker() : controller();
}
