// The futex2 calls of Linux 6.7: futex_wait, futex_wake and futex_requeue.
#include "task.h"
#include <linux/futex.h>

enum { SHARED = FUTEX_32, PRIVATE = FUTEX_32 | FUTEX_PRIVATE_FLAG };
static const uint64_t ANY = FUTEX_BITSET_MATCH_ANY, TOO_WIDE = 1UL << 32;

static long futex_wait(void *word, uint64_t value, uint64_t mask, int flags, void *timeout, int clock) {
    return syscall(SYS_futex_wait, word, value, mask, flags, timeout, clock);
}

static long futex_wake(void *word, uint64_t mask, int count, int flags) {
    return syscall(SYS_futex_wake, word, mask, count, flags);
}

static long futex_requeue(void *from, uint64_t value, void *to, int flags, int woken, int moved) {
    // The second value must fit in 32 bits, and is otherwise ignored.
    struct futex_waitv both[] = {{value, (uintptr_t)from, flags}, {77, (uintptr_t)to, flags}};
    return syscall(SYS_futex_requeue, both, 0, woken, moved);
}

static uint32_t first, second, third;

static void *waiter(void *mask) { return (void *)futex_wait(&first, 0, (uintptr_t)mask, PRIVATE, 0, 0); }

static void refusals(void) {
    struct timespec past = {0, 1000}, invalid = {0, 1000000000};
    void *unaligned = (char *)&first + 1;
    SHOW(futex_wait(&first, 1, ANY, PRIVATE, 0, 99));
    SHOW(futex_wait(&first, 0, ANY, PRIVATE, &past, CLOCK_MONOTONIC));
    SHOW(futex_wait(&first, 0, ANY, SHARED, &past, CLOCK_REALTIME));
    SHOW(futex_wait(&first, 0, ANY, PRIVATE, &past, CLOCK_BOOTTIME));
    SHOW(futex_wait(&first, 0, ANY, PRIVATE, &invalid, CLOCK_MONOTONIC));
    SHOW(futex_wait(&first, 0, 0, PRIVATE, 0, 0));
    SHOW(futex_wait(&first, 0, 0, PRIVATE, (void *)1, CLOCK_MONOTONIC));
    SHOW(futex_wait(&first, 0, TOO_WIDE | 1, PRIVATE, (void *)1, CLOCK_MONOTONIC));
    SHOW(futex_wait(&first, TOO_WIDE | 1, ANY, PRIVATE, 0, 0));
    SHOW(futex_wait(&first, 1, ANY, 0, (void *)1, CLOCK_MONOTONIC));
    SHOW(futex_wait(unaligned, 0, ANY, PRIVATE, 0, 0));
    SHOW(futex_wait(0, 0, ANY, PRIVATE, 0, 0));

    for (int size = 0; size < 4; size++) SHOW(futex_wake(&first, ANY, 1, size));
    SHOW(futex_wake(&first, ANY, 1, PRIVATE | FUTEX_CLOCK_REALTIME));
    SHOW(futex_wake(0, 0, 1, SHARED));
    SHOW(futex_wake(&first, TOO_WIDE | 1, 1, PRIVATE));
    SHOW(futex_wake(unaligned, ANY, 0, PRIVATE));
    SHOW(futex_wake(0, ANY, 1, PRIVATE));
    SHOW(futex_wake(0, ANY, 0, SHARED));
    SHOW(futex_wake((void *)(1UL << 63), ANY, 1, PRIVATE));

    SHOW(syscall(SYS_futex_requeue, NULL, 0, 1, 1));
    SHOW(syscall(SYS_futex_requeue, 1L, 0, -1, 1));
    SHOW(syscall(SYS_futex_requeue, 1L, 1, 1, 1));
    SHOW(futex_requeue(&first, 1, &second, PRIVATE, 1, 1));
    SHOW(futex_requeue(&first, TOO_WIDE, &second, PRIVATE, 1, 1));
    SHOW(futex_requeue(&first, 0, &second, 0, 1, 1));
    SHOW(futex_requeue(0, 0, &second, SHARED, -1, 1));
    SHOW(futex_requeue(0, 0, &second, SHARED, 1, -1));
    SHOW(futex_requeue(&first, 1, 0, SHARED, 1, 1));
    SHOW(futex_requeue(&first, 0, unaligned, PRIVATE, 1, 1));
}

int main(void) {
    NEEDS(futex_wake(&first, ANY, 1, PRIVATE) == 0);
    refusals();

    pthread_t threads[5];
    void *result;
    for (long i = 0; i < 5; i++) pthread_create(&threads[i], 0, waiter, (void *)(1L << i));
    for (int left = 5; left -= MUST(futex_requeue(&first, 0, &second, PRIVATE, 0, 9));) usleep(100);
    SHOW(futex_wake(&first, ANY, 9, PRIVATE));
    SHOW(futex_wake(&second, ANY, 9, SHARED));
    SHOW(futex_wake(&second, ANY, 0, PRIVATE));   // Unlike FUTEX_WAKE, this wakes nobody.
    SHOW(futex_wake(&second, 2, 9, PRIVATE));
    SHOW(futex_wake(&second, ANY, -1, PRIVATE));
    SHOW(futex_requeue(&second, 0, &third, PRIVATE, 1, 1));
    SHOW(syscall(SYS_futex, &third, FUTEX_WAKE_PRIVATE, 9));
    SHOW(futex_wake(&second, ANY, 9, PRIVATE));
    for (int i = 0; i < 5; i++) pthread_join(threads[i], &result), SHOW(result);

    uint32_t *shared = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (fork() == 0) _exit(futex_wait(shared, 0, ANY, SHARED, 0, 0) + 7);
    while (!MUST(futex_wake(shared, ANY, 1, SHARED))) usleep(100);
    int status;
    wait(&status);
    SHOW(status);
}
