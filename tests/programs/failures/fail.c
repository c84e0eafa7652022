// fail MODE: fails in that way, but exits with 0 where it would abort, so that only its report shows.
#include <assert.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <syslog.h>
#include <unistd.h>

static void leave(int signal) { _exit(0); }

int main(int argc, char **argv) {
    signal(SIGABRT, leave);
    char *volatile block = malloc(8);
    volatile int large = 0x7fffffff;
    assert(strcmp(argv[1], "assert") != 0);
    if (!strcmp(argv[1], "overflow")) large += argc;
    if (!strcmp(argv[1], "syslog")) syslog(LOG_ERR, "stack:\nKeyError: 'term'");
    free(block);
    if (!strcmp(argv[1], "free")) free(block);
    if (!strcmp(argv[1], "use")) block[0] = 1;
}
