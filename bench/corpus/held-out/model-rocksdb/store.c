// A store with two column families, which share a log for each start. Recovery stops at a torn record, unless a later log goes on
// from that very record, so each new log begins with an empty one. If the busy family's buffer is nearly full, recovery flushes
// it and notes that in the manifest, but doesn't sync the new log first. The idle family is never flushed, so all logs stay.
#include "corpus.h"

enum { BUFFER = 50, NEARLY_FULL = 40 };
static const double WRITE_GAP = 0.05;

struct record { long serial; char body[104]; long checksum; };

static long next_serial, log_number;
static struct { long log_number, serial; } flushed;

static long checksum(long serial) { return serial * 2654435761 + 1; }

static int open_log(int number, int flags) {
    char name[32];
    sprintf(name, "%d.log", number);
    int log = open(name, flags, 0644);
    NEED(log >= 0 || errno == ENOENT);
    return log;
}

static void append(int log) {
    struct record record = {next_serial, .checksum = checksum(next_serial)};
    NEED(write_all(log, &record, sizeof record));
    next_serial++;
}

static void flush(void) {
    flushed.log_number = log_number, flushed.serial = next_serial;
    save("manifest", &flushed, sizeof flushed);
}

// Returns the new log.
static int recover(void) {
    int torn_log = -1, log;
    load("manifest", &flushed, sizeof flushed);
    for (; (log = open_log(log_number, O_RDWR)) >= 0; log_number++) {
        struct record record;
        ssize_t size;
        while ((size = read(log, &record, sizeof record)) == sizeof record && record.serial == next_serial &&
               record.checksum == checksum(next_serial))
            next_serial++, torn_log = -1;
        if (size && torn_log < 0) torn_log = log_number;
        NEED(size >= 0 && !fsync(log) && !close(log));
    }
    if (torn_log >= 0 && flushed.log_number > torn_log) BUG("a table is ahead of log %d, which is torn\n", torn_log);
    printf(torn_log < 0 ? "recovered %ld records\n" : "recovered %ld records, up to a torn one\n", next_serial);
    log = open_log(log_number, O_WRONLY | O_CREAT | O_APPEND);
    NEED(!fsync(open(".", O_RDONLY)));
    append(log);
    if (FIXED) NEED(!fdatasync(log));
    if (next_serial - flushed.serial >= NEARLY_FULL) {
        flush();
        printf("flushed in recovery\n");
    }
    return log;
}

int main(void) {
    start();
    for (int log = recover();;) {
        rest(gap(WRITE_GAP));
        append(log);
        NEED(!fdatasync(log));
        if (next_serial - flushed.serial >= BUFFER) flush();
    }
}
