// A crash between two renames. On a new epoch a replica installs a snapshot and then records the epoch.
// Killed in between, it can never start again. Usage: replica primary COUNT|replica
#include "corpus.h"

struct entry { int epoch, index; };

static void primary(int count) {
    int fd = serve(SOCK_DGRAM);
    for (struct entry entry = {1, 1};; entry.index++) {
        rest(gap(0.04));
        if (drand48() < 0.01) printf("epoch %d begins\n", ++entry.epoch);
        for (int i = 0; i < count; i++) {
            struct sockaddr_in to = host(i);
            sendto(fd, &entry, sizeof entry, 0, (void *)&to, sizeof to);
        }
    }
}

static void replica(void) {
    struct entry snapshot = {1, 0}, entry;
    int epoch = 1;
    load("snapshot", &snapshot, sizeof snapshot);
    load("epoch", &epoch, sizeof epoch);
    if (snapshot.epoch > epoch) BUG("can't start: epoch %d is older than the snapshot's, %d\n", epoch, snapshot.epoch);
    int fd = serve(SOCK_DGRAM), log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    NEED(log >= 0);
    printf("started in epoch %d\n", epoch);
    while (recv(fd, &entry, sizeof entry, 0) == sizeof entry) {
        if (entry.epoch < epoch) continue;
        if (entry.epoch > epoch) {
            if (FIXED) save("epoch", &entry.epoch, sizeof epoch);  // The fix is the other order.
            snapshot = entry, save("snapshot", &snapshot, sizeof snapshot);
            if (!FIXED) save("epoch", &entry.epoch, sizeof epoch);
            printf("following epoch %d\n", epoch = entry.epoch);
        }
        NEED(write_all(log, &entry, sizeof entry) && !fdatasync(log));
        if (entry.index >= snapshot.index + 20) {
            snapshot = entry, save("snapshot", &snapshot, sizeof snapshot);
            NEED(!ftruncate(log, 0));
            printf("snapshot at %d\n", entry.index);
        }
    }
    NEED(0);
}

int main(int, char **argv) {
    start();
    strcmp(argv[1], "primary") ? replica() : primary(atoi(argv[2]));
}
