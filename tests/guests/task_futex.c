// Every futex operation, between threads and between processes.
#include "task.h"
#include <linux/futex.h>

static long futex(uint32_t *word, int op, uint32_t value, void *limit, uint32_t *other, uint32_t last) {
    return syscall(SYS_futex, word, op, value, limit, other, last);
}

static uint32_t first, second, parked;

static void *waiter(void *bits) {
    return (void *)futex(&first, FUTEX_WAIT_BITSET_PRIVATE, 0, 0, 0, (uintptr_t)bits);
}

// Returns once `count` threads that wait at `first` have been moved to `parked`.
static void park(int count) {
    while (count -= futex(&first, FUTEX_CMP_REQUEUE_PRIVATE, 0, (void *)99, &parked, 0))
        usleep(100);
}

static void *wait_for_either(void *unused) {
    struct futex_waitv both[] = {{0, (uintptr_t)&second, FUTEX_32 | FUTEX_PRIVATE_FLAG},
                                 {0, (uintptr_t)&first, FUTEX_32 | FUTEX_PRIVATE_FLAG}};
    return (void *)syscall(SYS_futex_waitv, both, 2, 0, 0, 0);
}

static pthread_mutex_t mutex;
static int total;

static void *add(void *unused) {
    for (int turn = 0; turn < 100; turn++) {
        pthread_mutex_lock(&mutex);
        int before = total;
        if (turn % 10 == 0) usleep(1);
        total = before + 1;
        pthread_mutex_unlock(&mutex);
    }
    return 0;
}

static void *die_holding(void *unused) {
    pthread_mutex_lock(&mutex);
    return 0;
}

static void exercise_mutex(int protocol) {
    pthread_t threads[3];
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setprotocol(&attributes, protocol);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    pthread_mutex_init(&mutex, &attributes);
    for (int i = 0; i < 3; i++) pthread_create(&threads[i], 0, add, 0);
    for (int i = 0; i < 3; i++) pthread_join(threads[i], 0);
    SHOW(total);
    pthread_create(&threads[0], 0, die_holding, 0);
    pthread_join(threads[0], 0);
    SHOW(pthread_mutex_lock(&mutex) == EOWNERDEAD);
    pthread_mutex_consistent(&mutex);
    pthread_mutex_unlock(&mutex);
}

static void *wait_then_own(void *unused) {
    long result = futex(&first, FUTEX_WAIT_REQUEUE_PI_PRIVATE, 0, 0, &second, 0);
    SHOW(result == 0 && (second & FUTEX_TID_MASK) == gettid());
    return (void *)futex(&second, FUTEX_UNLOCK_PI_PRIVATE, 0, 0, 0, 0);
}

int main(void) {
    pthread_t threads[3];
    void *result;
    struct timespec brief = {0, 1000}, invalid = {0, 1000000000};
    SHOW(futex(&first, FUTEX_WAIT, 1, 0, 0, 0));
    SHOW(futex(&first, FUTEX_WAIT, 0, &brief, 0, 0));
    SHOW(futex(&first, FUTEX_WAIT, 0, &invalid, 0, 0));
    SHOW(futex(&first, FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME, 0, &brief, 0, 1));
    SHOW(futex(&first, FUTEX_WAIT_BITSET, 0, 0, 0, 0));
    SHOW(futex(&first, FUTEX_WAKE | FUTEX_CLOCK_REALTIME, 0, 0, 0, 0));
    SHOW(futex((uint32_t *)((char *)&first + 1), FUTEX_WAKE, 1, 0, 0, 0));
    SHOW(futex(0, FUTEX_WAIT_PRIVATE, 0, 0, 0, 0));
    SHOW(futex(0, FUTEX_WAKE_PRIVATE, 1, 0, 0, 0));
    SHOW(futex(&first, 77, 0, 0, 0, 0));
    SHOW(futex(&first, FUTEX_CMP_REQUEUE, 1, 0, &second, 5));

    for (long i = 0; i < 3; i++) pthread_create(&threads[i], 0, waiter, (void *)(1L << i));
    park(3);
    SHOW(futex(&first, FUTEX_WAKE_PRIVATE, 9, 0, 0, 0));
    SHOW(futex(&parked, FUTEX_WAKE, 9, 0, 0, 0));
    SHOW(futex(&parked, FUTEX_WAKE_BITSET_PRIVATE, 9, 0, 0, 2));
    SHOW(futex(&second, FUTEX_WAKE_OP_PRIVATE, 1, (void *)1, &parked, FUTEX_OP(FUTEX_OP_ADD, 5, FUTEX_OP_CMP_NE, 0)));
    SHOW(futex(&second, FUTEX_WAKE_OP_PRIVATE, 1, (void *)1, &parked, FUTEX_OP(FUTEX_OP_XOR, 1, FUTEX_OP_CMP_EQ, 5)));
    SHOW(parked);
    SHOW(futex(&parked, FUTEX_WAKE_PRIVATE, 0, 0, 0, 0));
    for (int i = 0; i < 3; i++) pthread_join(threads[i], &result), SHOW(result);

    pthread_create(&threads[0], 0, wait_for_either, 0);
    while (!futex(&first, FUTEX_WAKE_PRIVATE, 1, 0, 0, 0)) usleep(100);
    pthread_join(threads[0], &result);
    SHOW(result);

    SHOW(futex(&second, FUTEX_UNLOCK_PI, 0, 0, 0, 0));
    SHOW(futex(&second, FUTEX_LOCK_PI, 0, 0, 0, 0));
    SHOW(second == gettid());
    SHOW(futex(&second, FUTEX_TRYLOCK_PI, 0, 0, 0, 0));
    SHOW(futex(&second, FUTEX_UNLOCK_PI, 0, 0, 0, 0));
    pthread_create(&threads[0], 0, wait_then_own, 0);
    while (!futex(&first, FUTEX_CMP_REQUEUE_PI_PRIVATE, 1, 0, &second, 0)) usleep(100);
    pthread_join(threads[0], &result);
    SHOW(result);
    exercise_mutex(PTHREAD_PRIO_NONE);
    exercise_mutex(PTHREAD_PRIO_INHERIT);

    uint32_t *shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (fork() == 0) _exit(futex(shared, FUTEX_WAIT, 0, 0, 0, 0) + 7);
    while (!futex(shared, FUTEX_WAKE, 1, 0, 0, 0)) usleep(100);
    int status;
    wait(&status);
    SHOW(status);
}
