// One of several processes that share an LMDB database. Each reads and writes a key of its own.
// Usage: worker KEY, or with no key to create the database
#include "corpus.h"

#include <lmdb.h>
#include <sys/file.h>

#define TRY(call) do { int error = call; if (error) fprintf(stderr, "%s: %s\n", #call, mdb_strerror(error)), exit(2); } while (0)

static MDB_env *env;

static void open_database(void) {
    int turn = FIXED ? open(".", O_RDONLY) : -1;
    if (FIXED) NEED(!flock(turn, LOCK_EX));  // The way round the bug: no two processes open it at once.
    printf("opening the database\n");
    TRY(mdb_env_create(&env));
    TRY(mdb_env_open(env, ".", 0, 0644));
    printf("the database is open\n");
    if (FIXED) close(turn);
}

static void record(const char *type, const char *f, const char *key, const char *value) {
    printf("history: {\"type\": \"%s\", \"f\": \"%s\", \"key\": \"%s\", \"value\": %s}\n", type, f, key, value);
}

// Reads too use a write transaction, so that a killed process leaves no stale reader.
static void access_key(const char *f, char *key, char *text) {
    MDB_txn *txn;
    MDB_dbi table;
    MDB_val name = {strlen(key), key}, value = {strlen(text) + 1, text};
    record("invoke", f, key, text);
    TRY(mdb_txn_begin(env, NULL, 0, &txn));
    TRY(mdb_dbi_open(txn, NULL, 0, &table));
    if (!strcmp(f, "write")) TRY(mdb_put(txn, table, &name, &value, 0));
    else if (!mdb_get(txn, table, &name, &value)) strcpy(text, value.mv_data);
    TRY(mdb_txn_commit(txn));
    record("ok", f, key, text);
}

int main(int count, char **argv) {
    start();
    open_database();
    for (char text[32] = "null"; count > 1; strcpy(text, "null")) {
        access_key("read", argv[1], text);
        rest(gap(0.5));
        sprintf(text, "%ld", lrand48());
        access_key("write", argv[1], text);
    }
}
