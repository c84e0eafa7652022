// What inotify hears of the files that execve opens.
#include "guest.h"

#include <sys/inotify.h>

static int watcher;

static void show(const char *when) {
    struct inotify_event events[64];
    unsigned heard = 0;
    for (long i = read(watcher, events, sizeof events) / (long)sizeof *events; i > 0; i--) heard |= events[i - 1].mask;
    printf("%s: %#x\n", when, heard);
}

// Runs a program that copies its input, and watches it from before its start or from afterwards.
static void run(const char *path, int is_early) {
    int input[2], output[2];
    watcher = inotify_init1(IN_NONBLOCK | IN_CLOEXEC);
    MUST(pipe2(input, O_CLOEXEC) + pipe2(output, O_CLOEXEC));
    if (is_early) MUST(inotify_add_watch(watcher, path, IN_ALL_EVENTS));
    if (MUST(fork()) == 0) dup2(input[0], 0), dup2(output[1], 1), execl(path, path, NULL), _exit(1);
    close(output[1]), MUST(write(input[1], "x", 1));
    SHOW(read(output[0], &(char){0}, 1));
    MUST(inotify_add_watch(watcher, path, IN_ALL_EVENTS));
    show(path);
    close(input[1]), wait(NULL);
    show("after its end");
    close(watcher);
}

int main(void) {
    SHOW(system("cp /bin/cat cat; echo junk > junk; echo '#!/bin/cat -' > script; chmod +x junk script"));
    run("./cat", 1), run("./cat", 0), run("./script", 1), run("./junk", 1);
}
