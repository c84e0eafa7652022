// Stores into a hole of a mapped file after two seconds. The argument says how it answers SIGBUS.
#include <assert.h>
#include <fcntl.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static const char *answer;
static sigjmp_buf after_store;

static int is(const char *name) { return !strcmp(answer, name); }

static void on_bus_error(int signal) {
    if (is("slow")) sleep(2);
    if (is("exit") || is("slow")) _exit(signal);
    if (is("abort")) abort();
    siglongjmp(after_store, 1);
}

int main(int count, char **arguments) {
    answer = arguments[count - 1];
    if (is("frail") && !access("table", F_OK)) return 9;
    int file = open("table", O_RDWR | O_CREAT, 0600);
    if (ftruncate(file, 4096)) return 1;
    volatile char *pages = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (!is("die") && !is("frail")) signal(SIGBUS, on_bus_error);
    sleep(2);
    if (!sigsetjmp(after_store, 1)) {
        pages[0] = 1;
        dprintf(1, "stored\n");
        pause();
    }
    signal(SIGBUS, SIG_DFL);
    assert(!is("assert"));
    if (is("overrun")) pages[4096] = 1;
    if (is("crash")) raise(SIGSEGV);
    sleep(2);
    return 8;
}
