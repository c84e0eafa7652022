// A member of a canonical/raft cluster, whose state is a count of commands. The leader submits commands, and changes the
// membership at random. Snapshots are frequent. Usage: node INDEX COUNT
#include "corpus.h"

#include <raft.h>
#include <raft/uv.h>
#include <sys/stat.h>

#define TRY(call) do { if (call) fprintf(stderr, "can't start: %s: %s\n", #call, raft_errmsg(&raft)), exit(2); } while (0)

static struct raft raft;
static unsigned long commands;
static int members;

static const char *address(int index) {
    static char text[32];
    sprintf(text, "11.0.0.%d:9000", index + 1);
    return text;
}

static struct raft_buffer state(void) {
    return (struct raft_buffer){memcpy(raft_malloc(sizeof commands), &commands, sizeof commands), sizeof commands};
}

static int apply(struct raft_fsm *, const struct raft_buffer *, void **) {
    printf("apply %lu\n", ++commands);
    return 0;
}

static int snapshot(struct raft_fsm *, struct raft_buffer *buffers[], unsigned *count) {
    *count = 1;
    *buffers = raft_malloc(sizeof **buffers);
    **buffers = state();
    return 0;
}

static int restore(struct raft_fsm *, struct raft_buffer *buffer) {
    memcpy(&commands, buffer->base, sizeof commands);
    raft_free(buffer->base);
    printf("restore %lu\n", commands);
    return 0;
}

static void on_applied(struct raft_apply *request, int, void *) { free(request); }
static void on_changed(struct raft_change *request, int) { free(request); }

static void change_membership(void) {
    enum { ADD, VOTER, REMOVE, STANDBY, SPARE, CHANGES };
    static const char *names[] = {"add", "voter", "remove", "standby", "spare"};
    int index = lrand48() % members, change = lrand48() % CHANGES, voters = 0;
    raft_id id = index + 1;
    for (unsigned i = 0; i < raft.configuration.n; i++) voters += raft.configuration.servers[i].role == RAFT_VOTER;
    if (id == raft.id) return;
    if (change != ADD && voters <= 3) change = VOTER;
    struct raft_change *request = calloc(1, sizeof *request);
    int role = change == VOTER ? RAFT_VOTER : change == STANDBY ? RAFT_STANDBY : RAFT_SPARE;
    int error = change == ADD      ? raft_add(&raft, request, id, address(index), on_changed)
                : change == REMOVE ? raft_remove(&raft, request, id, on_changed)
                                   : raft_assign(&raft, request, id, role, on_changed);
    if (!error) printf("change %s node%d\n", names[change], index);
}

static void tick(uv_timer_t *) {
    if (raft_state(&raft) != RAFT_LEADER) return;
    struct raft_buffer command = state();
    if (raft_apply(&raft, calloc(1, sizeof(struct raft_apply)), &command, 1, on_applied)) raft_free(command.base);
    if (!FIXED && drand48() < 0.05) change_membership();
}

// The library has other crashes. The linker sends its calls through here, so that this one can be told from them.
static void on_crash(int) { BUG("crashed while rolling back a membership change\n"); }
int __real_membershipRollback(struct raft *);
int __wrap_membershipRollback(struct raft *raft) {
    signal(SIGSEGV, on_crash);
    int error = __real_membershipRollback(raft);
    signal(SIGSEGV, SIG_DFL);
    return error;
}

int main(int, char **argv) {
    static struct raft_io io;
    static struct raft_uv_transport transport;
    static struct raft_fsm machine = {1, NULL, apply, snapshot, restore};
    static uv_timer_t timer;
    struct raft_configuration configuration;
    int me = atoi(argv[1]);
    members = atoi(argv[2]);
    start();
    mkdir("data", 0700);
    TRY(raft_uv_tcp_init(&transport, uv_default_loop()));
    TRY(raft_uv_init(&io, uv_default_loop(), "data", &transport));
    raft_uv_set_segment_size(&io, 65536);
    TRY(raft_init(&raft, &io, &machine, me + 1, address(me)));
    raft_configuration_init(&configuration);
    for (int i = 0; i < members; i++) raft_configuration_add(&configuration, i + 1, address(i), RAFT_VOTER);
    raft_bootstrap(&raft, &configuration);  // It is refused after a restart.
    raft_set_snapshot_threshold(&raft, 32);
    raft_set_snapshot_trailing(&raft, 16);
    raft_set_pre_vote(&raft, true);
    TRY(raft_start(&raft));
    uv_timer_init(uv_default_loop(), &timer);
    uv_timer_start(&timer, tick, 100, 100);
    return uv_run(uv_default_loop(), UV_RUN_DEFAULT);
}
