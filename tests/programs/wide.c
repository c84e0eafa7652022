// Holds AVX-512 registers across switches between threads and across signal handlers.
#include "random_threads/vectors.h"

static void on_signal(int signal) { spoil_vectors(); }

static void *hold_often(void *seed) {
    state = (uint64_t)seed << 32;
    for (int round = 0; round < 200; round++) hold_vectors();
    return 0;
}

int main(int count, char **arguments) {
    has_avx512 = atoi(arguments[1]);
    signal(SIGUSR1, on_signal);
    pthread_t other;
    pthread_create(&other, 0, hold_often, (void *)1);
    hold_often(0);
    pthread_join(other, 0);
}
