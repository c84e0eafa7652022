// Pairs of different bugs of one kind: `pairs KIND a|b`.
#include <assert.h>
#include <execinfo.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <syslog.h>
#include <unistd.h>

static char *volatile block, *volatile nothing, source[64];
static volatile int size = 32, hits, balance;
static const char *kind;
#define IS(name) !strcmp(kind, name)

static void require(int holds) { assert(holds); }
void put(void) { *nothing = 1; }
static void die(void) { abort(); }
static void *count_hit(void *unused) { hits++; return 0; }
static void *transfer(void *unused) { balance++; return 0; }
static void twice(void *(*job)(void *)) {
    pthread_t threads[2];
    for (int i = 0; i < 2; i++) pthread_create(threads + i, 0, job, 0);
    for (int i = 0; i < 2; i++) pthread_join(threads[i], 0);
}

static void on_crash(int number) {
    void *frames[16];
    fputs("caught a signal\n", stderr);
    backtrace_symbols_fd(frames, backtrace(frames, 16), 2);
    _exit(1);
}

#define BUGS \
    if (IS("assert")) require(0); \
    if (IS("store") || IS("handler")) put(); \
    if (IS("abort")) die(); \
    if (IS("free")) { free(block); free(block); } \
    if (IS("copy")) memcpy(block, source, size); \
    if (IS("leak")) { free(block); block = strdup("lost"); block = 0; } \
    if (IS("freer")) free(block);

void close_stream(void) { BUGS }
void drop_index(void) { BUGS }

int main(int count, char **words) {
    int is_a = *words[2] == 'a';
    const char *why = is_a ? "the lease has run out" : "a record is missing";
    kind = words[1];
    block = malloc(8);
    if (IS("handler")) signal(SIGSEGV, on_crash);
    (is_a ? close_stream : drop_index)();
    if (IS("freer")) return *block;
    if (IS("race")) twice(is_a ? count_hit : transfer);
    if (IS("second-race")) { if (!is_a) twice(transfer); twice(count_hit); }
    if (IS("aborting")) return fprintf(stderr, "[ERROR] %s\n[ERROR] Aborting\n", why), 1;
    if (IS("unmarked")) return fprintf(stderr, "%s\nfatal: cannot go on\n", why), 1;
    if (IS("afterwards")) return fprintf(stderr, "FATAL: cannot go on\nDETAIL: %s\n", why), 1;
    if (IS("longer")) return fprintf(stderr, "fatal: stopped%s\n", is_a ? "" : ", and lost a write"), 1;
    if (IS("silent")) return fputs(is_a ? "" : "a record is missing\n", stderr), 1;
    if (IS("syslog")) return syslog(LOG_ERR, "error: %s", why), syslog(LOG_ERR, "fatal: cannot go on"), 1;
    if (IS("slowly")) {
        fprintf(stderr, "[ERROR] %s\n", why);
        usleep(300000);
        return fputs("[Note] closing\n[ERROR] the engine can't start\n[ERROR] Aborting\n", stderr), 1;
    }
}
