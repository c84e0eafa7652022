// Runs code that it has generated, as a JIT compiler does. The argument says which.
#include "task.h"

#include <sys/random.h>

#define CODE(bytes) (long (*)(void *))generate(bytes, sizeof bytes - 1)
// xor %ecx, %ecx; xgetbv; rcpps %xmm0, %xmm0; fxsave 64(%rdi); fld1; fsin; fstp %st(0)
#define UNTRAPPABLE "\x31\xc9\x0f\x01\xd0\x0f\x53\xc0\x0f\xae\x47\x40\xd9\xe8\xd9\xfe\xdd\xd8"

static _Alignas(64) struct { volatile int flag; char room[1024]; } shared;

static void *generate(const char *bytes, long length) {
    long page = MUST(mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    return memcpy((void *)page, bytes, length);
}

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

static void *raise_flag(void *delay) {
    if (delay) usleep(1000);
    shared.flag = 1;
    return 0;
}

// Prints how much longer 1,000 rounds took than none, and whether another thread ran meanwhile.
static void untrappable(void) {
    long (*code)(void *) = CODE(UNTRAPPABLE "\xc3");
    pthread_create(&(pthread_t){0}, 0, raise_flag, 0);
    long first = now(), second = now();
    int before = shared.flag;
    for (int round = 0; round < 1000; round++) code(&shared);
    int after = shared.flag;
    printf("%ld ns, flag %d then %d\n", now() - second - (second - first), before, after);
}

// 1: ...; cmpl $0, (%rdi); je 1b; ret
static void wait_for_flag(void) {
    pthread_create(&(pthread_t){0}, 0, raise_flag, "late");
    (CODE(UNTRAPPABLE "\x83\x3f\x00\x74\xe9\xc3"))(&shared);
    puts("raised");
}

int main(int count, char **words) {
    if (!strcmp(words[1], "untrappable")) untrappable();
    if (!strcmp(words[1], "wait")) wait_for_flag();
}
