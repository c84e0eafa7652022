// Exits with 7 if one of its many calls of CALL is stalled. With FIXED it makes none, and has no such window.
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

static volatile int is_half_done;

static void *watch(void *unused) {
    while (!is_half_done) usleep(500000);
    exit(7);
}

int main(void) {
    pthread_t watcher;
    pthread_create(&watcher, NULL, watch, NULL);
    sleep(1);
    for (int round = 0; round < 100; round++) {
        usleep(100000);
#ifndef FIXED
        is_half_done = round % 10 == 5;
        CALL();
        is_half_done = 0;
#endif
    }
}
