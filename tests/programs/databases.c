// usage: databases sqlite PRAGMAS [wary] | databases lmdb FLAGS
//
// Checks a database, and then commits to it for ever. Transaction N sets a counter to N and rewrites
// one of the rows, so the counter tells what every row must hold. Prints `looking` before the check,
// and then the counter, as `found` or `committed`, or else `broken` and why.
#include "guest.h"
#include <lmdb.h>
#include <sqlite3.h>
#include <sys/file.h>
#include <sys/syscall.h>

enum { ROWS = 23, MAX_ROW_BYTES = 9000 };
static char row[MAX_ROW_BYTES];

static void require(int holds, const char *otherwise) {
    if (!holds) printf("broken %s\n", otherwise), exit(1);
}

// Puts into `row` what transaction `number` writes, and returns its length.
static int make_row(long number) {
    int length = 1 + number * 2654435761 % MAX_ROW_BYTES;
    for (int at = 0; at < length; at++) row[at] = number + at / 64;
    return length;
}

static void check_row(long counter, long key, const void *bytes, long length) {
    long last_writer = counter - (counter - key + ROWS) % ROWS;
    if (last_writer <= 0) require(length == 0, "a row from the future");
    else require(length == make_row(last_writer) && !memcmp(bytes, row, length), "a wrong row");
}

static sqlite3 *sqlite;
static int has_read_failed, is_wary;

// SQLite takes a read that fails for corruption, so its reads come this way.
ssize_t pread64(int fd, void *into, size_t length, off64_t offset) {
    // SQLite reads the 32 bytes of its log's header only to recover the log. After a failed sync, Linux's
    // cache shows frames that the disk lacks, so a wary program has the cache dropped first.
    if (is_wary && length == 32 && offset == 0) posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED);
    ssize_t result = syscall(SYS_pread64, fd, into, length, offset);
    has_read_failed |= result < 0 && errno == EIO;
    return result;
}

// Only a failed read in the same statement excuses a report of damage.
static const char *unless_unread(const char *damage) { return has_read_failed ? strerror(EIO) : damage; }

// Runs a statement up to its first row. The result lasts until the next one is run.
static sqlite3_stmt *query(const char *text, long key, int row_bytes) {
    static sqlite3_stmt *statement;
    int result;
    has_read_failed = 0;
    do {
        sqlite3_finalize(statement);
        result = sqlite3_prepare_v2(sqlite, text, -1, &statement, 0);
        if (result == SQLITE_OK) {
            sqlite3_bind_int64(statement, 1, key), sqlite3_bind_blob(statement, 2, row, row_bytes, 0);
            result = sqlite3_step(statement);
        }
    } while ((result == SQLITE_BUSY || result == SQLITE_PROTOCOL) && !usleep(200));
    require(result == SQLITE_ROW || result == SQLITE_DONE, unless_unread(sqlite3_errmsg(sqlite)));
    return statement;
}

static long sqlite_counter(void) { return sqlite3_column_int64(query("select max(n) from counter", 0, 0), 0); }

static long sqlite_check(char *pragmas) {
    int opened = sqlite3_open("db", &sqlite);
    require(opened == SQLITE_OK, sqlite3_errstr(opened));
    for (char *pragma = strtok(pragmas, ";"); pragma; pragma = strtok(0, ";")) query(pragma, 0, 0);
    query("begin immediate", 0, 0);
    query("create table if not exists counter (key integer primary key, n)", 0, 0);
    query("create table if not exists rows (key integer primary key, bytes)", 0, 0);
    const char *verdict = (char *)sqlite3_column_text(query("pragma integrity_check", 0, 0), 0);
    require(!strcmp(verdict, "ok"), unless_unread("its integrity check fails"));
    long counter = sqlite_counter();
    for (long key = 0; key < ROWS; key++) {
        sqlite3_stmt *found = query("select bytes from rows where key = ?", key, 0);
        check_row(counter, key, sqlite3_column_blob(found, 0), sqlite3_column_bytes(found, 0));
    }
    query("commit", 0, 0);
    return counter;
}

static long sqlite_commit(void) {
    query("begin immediate", 0, 0);
    long number = sqlite_counter() + 1;
    query("replace into rows values (?, ?)", number % ROWS, make_row(number));
    query("replace into counter values (0, ?)", number, 0);
    query("commit", 0, 0);
    return number;
}

#define LMDB(call) ({ int result = call; require(!result, mdb_strerror(result)); })
#define VALUE(variable) (&(MDB_val){sizeof variable, &variable})
static MDB_env *lmdb;
static MDB_txn *transaction;
static MDB_dbi table;
static long counter_key = ROWS;

static MDB_val lmdb_get(long key) {
    MDB_val found = {0};
    int status = mdb_get(transaction, table, VALUE(key), &found);
    require(!status || status == MDB_NOTFOUND, mdb_strerror(status));
    return found;
}

// Returns the counter.
static long lmdb_begin(void) {
    LMDB(mdb_txn_begin(lmdb, 0, 0, &transaction));
    LMDB(mdb_dbi_open(transaction, 0, 0, &table));
    MDB_val found = lmdb_get(counter_key);
    long counter = 0;
    if (found.mv_size == sizeof counter) memcpy(&counter, found.mv_data, sizeof counter);
    return counter;
}

static void on_crash(int signal) { require(0, strsignal(signal)); }

static long lmdb_check(const char *flags) {
    signal(SIGSEGV, on_crash), signal(SIGBUS, on_crash), signal(SIGABRT, on_crash);
    // LMDB's first opener resets the lock file. If it is killed before that, a second opener that has
    // been waiting trusts what the power cut left there, and goes back one commit. So where one can
    // be killed alone, they take turns.
    int turn = MUST(open(".", O_RDONLY));
    if (!strstr(flags, "racing")) MUST(flock(turn, LOCK_EX));
    LMDB(mdb_env_create(&lmdb));
    LMDB(mdb_env_open(lmdb, ".", (strstr(flags, "writemap") ? MDB_WRITEMAP : 0) | (strstr(flags, "nosync") ? MDB_NOSYNC : 0), 0600));
    close(turn);
    long counter = lmdb_begin();
    for (long key = 0; key < ROWS; key++) {
        MDB_val found = lmdb_get(key);
        check_row(counter, key, found.mv_data, found.mv_size);
    }
    mdb_txn_abort(transaction);
    return counter;
}

static long lmdb_commit(void) {
    long number = lmdb_begin() + 1, key = number % ROWS;
    LMDB(mdb_put(transaction, table, VALUE(key), &(MDB_val){make_row(number), row}, 0));
    LMDB(mdb_put(transaction, table, VALUE(counter_key), VALUE(number), 0));
    LMDB(mdb_txn_commit(transaction));
    return number;
}

int main(int count, char **arguments) {
    int is_sqlite = !strcmp(arguments[1], "sqlite");
    is_wary = count > 3;
    // A pause may come at any point, so a look is announced before it begins and a commit after it ends.
    printf("looking now\n");
    printf("found %ld\n", is_sqlite ? sqlite_check(arguments[2]) : lmdb_check(arguments[2]));
    for (;;) {
        long number = is_sqlite ? sqlite_commit() : lmdb_commit();
        printf("committed %ld\n", number);
        if (number % 4 == 0) usleep(100);
    }
}
