// Appends pages to a log, and notes in another file how many are durable. At each start it checks them.
// Usage: synced_log retry|exit, which is what it does when a sync fails. Only to exit is correct.
#include <fcntl.h>

#include "guest.h"

static char page[4096];

int main(int count, char **arguments) {
    int retries = count > 1 && !strcmp(arguments[1], "retry");
    int log = open("log", O_RDWR | O_CREAT, 0600), note = open("note", O_RDWR | O_CREAT, 0600);
    long durable = 0, pages = 0;
    pread(note, &durable, sizeof durable, 0);
    while (pread(log, page, 1, pages * sizeof page) == 1 && page[0]) pages++;
    if (pages < durable) return puts("lost"), 1;
    memset(page, 'x', sizeof page);
    for (;; usleep(50000)) {
        pwrite(log, page, sizeof page, pages++ * sizeof page);
        while (fsync(log)) {
            if (!retries) return perror("fsync"), 2;
            usleep(1000);
        }
        pwrite(note, &pages, sizeof pages, 0);
    }
}
