// Accounts in SQLite's WAL mode, a page each, whose balances add up to zero. One process moves money, and checkpoints when the
// log is long, as SQLite does by default. Another audits the total, and checkpoints in the background.
// Usage: bank create|teller|auditor
#include "corpus.h"
#include "sqlite3.h"

enum { ACCOUNTS = 64, LONG_LOG_FRAMES = 40 };
static sqlite3 *db;

static void execute(const char *sql) {
    if (sqlite3_exec(db, sql, NULL, NULL, NULL)) fprintf(stderr, "%s\n", sqlite3_errmsg(db)), exit(2);
}

static void checkpoint(void) {
    int frames, copied;
    if (!sqlite3_wal_checkpoint_v2(db, NULL, SQLITE_CHECKPOINT_PASSIVE, &frames, &copied))
        printf("checkpointed %s of the log\n", copied == frames ? "all" : "part");
}

static int on_commit(void *, sqlite3 *, const char *, int frames) {
    static int frames_before;
    if (frames < frames_before) printf("the log starts over\n");
    if ((frames_before = frames) >= LONG_LOG_FRAMES) checkpoint();
    return SQLITE_OK;
}

static void teller(void) {
    sqlite3_wal_hook(db, on_commit, NULL);
    for (char sql[256];; rest(gap(0.05))) {
        long amount = lrand48() % 1000;
        sprintf(sql, "BEGIN IMMEDIATE; UPDATE accounts SET balance = balance - %ld WHERE id = %ld;"
                     "UPDATE accounts SET balance = balance + %ld WHERE id = %ld; COMMIT",
                amount, lrand48() % ACCOUNTS, amount, lrand48() % ACCOUNTS);
        execute(sql);
    }
}

static int check_total(void *, int, char **row, char **) {
    if (atol(row[0])) BUG("the balances add up to %s\n", row[0]);
    return 0;
}

static void auditor(void) {
    for (;;) {
        sqlite3_exec(db, "SELECT sum(balance) FROM accounts", check_total, NULL, NULL);
        rest(gap(1));
        checkpoint();
    }
}

int main(int, char **argv) {
    start();
    NEED(!sqlite3_open("bank.db", &db));
    sqlite3_busy_timeout(db, 60000);
    execute("PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA mmap_size = 16000000");
    if (!strcmp(argv[1], "teller")) teller();
    if (!strcmp(argv[1], "auditor")) auditor();
    execute(sqlite3_mprintf("CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance, notes);"
                            "WITH ids(id) AS (SELECT 0 UNION SELECT id + 1 FROM ids LIMIT %d)"
                            "INSERT INTO accounts SELECT id, 0, zeroblob(3000) FROM ids", ACCOUNTS));
    return sqlite3_close(db);
}
