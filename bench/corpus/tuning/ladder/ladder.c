// Three members exchange heartbeats. Four kinds of event each begin 300 ms of repair work: a peer goes Silent, it comes Back,
// this member was Paused, or it Restarted. An event that interrupts a repair nests another, and there is room for only three.
// Usage: ladder INDEX
#include "corpus.h"

enum { MEMBERS = 3, MAX_DEPTH = 3 };
static const double BEAT = 0.25, SILENCE = 0.7, REPAIR = 0.3, STALL = 0.1;

static char repairs[8];
static int file;
static double repaired_at;

static void store(void) { NEED(pwrite(file, repairs, sizeof repairs, 0) > 0 && !fsync(file)); }

static void finish(void) {
    memset(repairs, 0, sizeof repairs);
    store();
}

static void begin_repair(char event) {
    if (FIXED && strlen(repairs) == MAX_DEPTH) finish();
    size_t depth = strlen(repairs);
    if (depth == MAX_DEPTH) BUG("no room for %c after %s\n", event, repairs);
    repairs[depth] = event;
    repaired_at = now() + REPAIR;
    store();
    printf("repairing after %s\n", repairs);
}

int main(int, char **argv) {
    start();
    int me = atoi(argv[1]), fd = serve(SOCK_DGRAM), peer, is_silent[MEMBERS] = {0};
    double heard[MEMBERS], beat = now();
    NEED((file = open("state", O_RDWR | O_CREAT, 0600)) >= 0);
    read(file, repairs, sizeof repairs) > 0 ? begin_repair('R') : store();
    for (int i = 0; i < MEMBERS; i++) heard[i] = now();
    for (;;) {
        double due = *repairs && repaired_at < beat ? repaired_at : beat;
        wait_for(NULL, 0, due - now());
        if (now() > due + STALL) {
            begin_repair('P');
            for (int i = 0; i < MEMBERS; i++) heard[i] = now();
        }
        if (*repairs && now() >= repaired_at) finish();
        if (now() < beat) continue;
        int is_any_back = 0, is_any_lost = 0;
        while (recv(fd, &peer, sizeof peer, MSG_DONTWAIT) > 0)
            is_any_back |= is_silent[peer], is_silent[peer] = 0, heard[peer] = now();
        for (int i = 0; i < MEMBERS; i++) {
            if (i == me) continue;
            if (!is_silent[i] && now() - heard[i] > SILENCE) is_any_lost = is_silent[i] = 1;
            send_to(fd, host(i), &me, sizeof me);
        }
        if (is_any_lost || is_any_back) begin_repair(is_any_lost ? 'S' : 'B');
        beat = now() + BEAT;
    }
}
