// A server for the `shapes` tests: `shaped_server ENDING`. It is ready 0.2 s after each start, prints the time
// once a second, and takes 0.4 s to obey SIGTERM. In second 15 of the run it ends as told: `exit1` or `crash`.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static void save(int number) {
    usleep(400000);
    dprintf(1, "saved\n");
    _exit(0);
}

int main(int count, char **arguments) {
    signal(SIGTERM, save);
    usleep(200000);
    dprintf(1, "up\n");
    for (;; usleep(150000)) {
        struct timespec beat = {time(0), 900000000};
        clock_nanosleep(CLOCK_REALTIME, TIMER_ABSTIME, &beat, 0);
        if (time(0) != beat.tv_sec) continue;
        dprintf(1, "%ld\n", beat.tv_sec % 60);
        if (beat.tv_sec % 60 != 15) continue;
        if (!strcmp(arguments[1], "crash")) raise(SIGSEGV);
        if (!strcmp(arguments[1], "exit1")) return 1;
    }
}
