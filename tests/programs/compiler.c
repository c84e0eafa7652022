// Runs code that it has generated, as a JIT compiler does.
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

// The model's reciprocal of 3 has all its bits right, and a real processor's has about twelve.
static int is_in_place(void) {
    // mov $0x40400000, %eax; movd %eax, %xmm0; rcpps %xmm0, %xmm0; movd %xmm0, %eax; ret
    return (CODE("\xb8\0\0\x40\x40\x66\x0f\x6e\xc0\x0f\x53\xc0\x66\x0f\x7e\xc0\xc3"))(0) != 0x3eaaaaaa;
}

static int is_unlucky(void) {
    unsigned char byte;
    MUST(getrandom(&byte, 1, 0));
    return byte % 4 == 0;
}

// A start that is worth a snapshot, and has no long stretch.
static void start_slowly(void) {
    for (int part = 0; part < 10; part++) {
        for (volatile int round = 0; round < 20000000; round++) {}
        usleep(300000);
    }
}

// It comes to an end only once its host is counted.
static void count_until_flag(void) {
    pthread_create(&(pthread_t){0}, 0, raise_flag, "late");
    for (volatile long round = 0; !shared.flag; round++) __asm__(".rept 126; nop; .endr");
}

// Runs 30,000 different blocks, for some rounds: dec %eax; jmp .+2; ...; ret
static void run_much_code(int rounds) {
    enum { BYTES = 30000 * 4 };
    char *code = (char *)MUST(mmap(0, BYTES + 1, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (int round = 0; round < rounds; round++) {
        for (int at = 0; at < BYTES; at += 4) memcpy(code + at, round % 2 ? "\xff\xc8\xeb\0" : "\xff\xc0\xeb\0", 4);
        code[BYTES] = 0xc3;
        ((void (*)(void))code)();
        usleep(300000);
    }
}

// Each argument is a step.
int main(int count, char **words) {
    int was_in_place = is_in_place();
    long began = now();
    for (char **step = words + 1; *step; step++) {
        if (!strcmp(*step, "untrappable")) untrappable();
        if (!strcmp(*step, "wait")) wait_for_flag();
        if (!strcmp(*step, "start-slowly")) start_slowly();
        if (!strcmp(*step, "much-code")) run_much_code(1);
        if (!strcmp(*step, "keep-compiling")) run_much_code(40);
        if (!strcmp(*step, "count")) count_until_flag();
        if (!strcmp(*step, "sleep")) sleep(5);
        if (!strcmp(*step, "reveal")) printf("in place: %d\n", was_in_place);
        if (!strcmp(*step, "may-fail") && is_unlucky()) return 1;
        if (!strcmp(*step, "may-fail-exactly") && is_unlucky() && !was_in_place) return 2;
        if (!strcmp(*step, "may-fail-in-place") && is_unlucky() && was_in_place) return 3;
        if (!strcmp(*step, "fail-if-late") && now() - began > 1000000000) return 5;
        if (!strcmp(*step, "fail-if-late-or-in-place") && (now() - began > 1000000000 || was_in_place)) return 5;
        if (!strcmp(*step, "fail-in-place") && was_in_place) return 4;
    }
}
