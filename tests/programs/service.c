// A server for `service` tests: `service foreground|daemon ENDING`. It is ready a second after each
// start, and writes to its disk twice a second. It gives up if that fails, and reloads on SIGHUP by
// starting a successor. In second 20 of the run it ends as told: `exit0`, `exit1` or `crash`.
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static void reload(int number) {
    if (fork()) _exit(0);
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "daemon") && fork()) return 0;
    signal(SIGHUP, reload);
    int may_end = time(0) % 60 < 20, file = open("data", O_WRONLY | O_CREAT, 0600);
    sleep(1);
    for (dprintf(1, "up\n");; usleep(500000)) {
        if (pwrite(file, "x", 1, 0) != 1) return perror("pwrite"), 1;
        if (!may_end || time(0) % 60 != 20) continue;
        if (!strcmp(arguments[2], "crash")) raise(SIGSEGV);
        if (!strncmp(arguments[2], "exit", 4)) return arguments[2][4] - '0';
    }
}
