// Loops with no call in them. The argument says what the loop waits for.
#include "task.h"

#include <stdatomic.h>
#include <ucontext.h>

static atomic_int *flag;
static pthread_spinlock_t spinlock;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int guarded;

static long milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return now.tv_sec % 100 * 1000 + now.tv_nsec / 1000000;
}

static void *raise_flag(void *unused) {
    usleep(50000);
    *flag = 1;
    return 0;
}

// Keeps the host busy meanwhile, so that the spinner is tried again and again.
static void *dawdle(void *unused) {
    for (int turn = 0; turn < 50; turn++) usleep(1000);
    *flag = 1;
    return 0;
}

// Makes no call but the clock's, which never leave the kernel's fast path.
static void *watch_the_clock(void *unused) {
    usleep(1000);
    while (milliseconds() < 50) {}
    *flag = 1;
    return 0;
}

static void *hold_spinlock(void *unused) {
    for (int turn = 0; turn < 5; turn++) {
        pthread_spin_lock(&spinlock);
        usleep(5000);
        pthread_spin_unlock(&spinlock);
        sched_yield();
    }
    return 0;
}

// Needs the lock that the spinner takes and drops, and spins for it too.
static void *set_guarded(void *unused) {
    usleep(50000);
    while (pthread_mutex_trylock(&mutex)) {}
    guarded = 1;
    pthread_mutex_unlock(&mutex);
    return 0;
}

// Hands the flag back and forth with another thread, and makes no call between the waits.
static void *play(void *side) {
    for (volatile int round = 0; round < 60; round++) {
        while (*flag != (long)side) {}
        *flag = !side;
    }
    return 0;
}

// The same, where only a global variable shows how far they have got.
static void *play_for_long(void *side) {
    static volatile long rounds;
    while (rounds < 100) {
        while (*flag != (long)side) {}
        rounds++, *flag = !side;
    }
    return 0;
}

// Each call looks the same from the outside.
static __attribute__((noinline)) int back_off(void) {
    static int attempts;
    __sync_fetch_and_add(&attempts, 1);
    for (int turn = 0; turn < 8192; turn++) __builtin_ia32_pause();
    return attempts < 40000;
}

// Shows where on its circle the spinner was stopped.
static void on_alarm(int signal, siginfo_t *info, void *context) {
    gregset_t *registers = &((ucontext_t *)context)->uc_mcontext.gregs;
    write(2, registers, REG_RIP * sizeof(greg_t) + sizeof(greg_t));
    *flag = 1;
}

int main(int count, char **arguments) {
    const char *way = arguments[1];
    pthread_t thread;
    flag = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (!strcmp(way, "thread")) pthread_create(&thread, 0, raise_flag, 0);
    if (!strcmp(way, "dawdler")) pthread_create(&thread, 0, dawdle, 0);
    if (!strcmp(way, "clock")) pthread_create(&thread, 0, watch_the_clock, 0);
    if (!strcmp(way, "generated")) {
        // 1: cmpl $0, (%rdi); je 1b; ret; and a function with `rdrand`, which never runs.
        void *code = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        mprotect(memcpy(code, "\x83\x3f\x00\x74\xfb\xc3\x48\x0f\xc7\xf0\x48\x85\xc0\x74\xf7\xc3", 16), 4096, PROT_READ | PROT_EXEC);
        pthread_create(&thread, 0, raise_flag, 0);
        ((void (*)(atomic_int *))code)(flag);
    }
    if (!strcmp(way, "generated-pages")) {
        // Each page jumps to the next. The last has: cmpl $0, (%rdi); je the first; ret
        char *code = mmap(0, 101 * 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        for (int page = 0; page < 100; page++) memcpy(code + page * 4096, "\xe9\xfb\x0f\0\0", 5);
        memcpy(code + 100 * 4096, "\x83\x3f\0\x0f\x84\xf7\xbf\xf9\xff\xc3", 10);
        pthread_create(&thread, 0, raise_flag, 0);
        ((void (*)(atomic_int *))code)(flag);
    }
    if (!strcmp(way, "generated-count")) {
        // 1: incl 2f + 1(%rip); 2: mov $0, %eax; jmp 1b
        void *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        ((void (*)(void))memcpy(code, "\xff\x05\1\0\0\0\xb8\0\0\0\0\xeb\xf3", 13))();
    }
    if (!strcmp(way, "generated-prefix")) {
        // It looks like a spin, and so is stepped. 1: data16 jmp 2f; 2: decq (%rdi); jnz 1b; ret
        static long turns = 400000000;
        void *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        pthread_create(&thread, 0, raise_flag, 0);
        ((void (*)(long *))memcpy(code, "\x66\xeb\0\x48\xff\x0f\x75\xf8\xc3", 9))(&turns);
    }
    if (!strcmp(way, "generated-fill") || !strcmp(way, "shared-fill")) {
        // It fills bytes just after its code, or at the same offset in the next page.
        // 1: mov %rsi, %rdi; mov %edx, %ecx; xor %eax, %eax; rep stosq; cmpl $0, (%r8); je 1b; ret
        int is_shared = way[0] == 's', protection = PROT_READ | PROT_WRITE | PROT_EXEC;
        char *code = mmap(0, 8192, protection, (is_shared ? MAP_SHARED : MAP_PRIVATE) | MAP_ANONYMOUS, -1, 0);
        memcpy(code, "\x48\x89\xf7\x89\xd1\x31\xc0\xf3\x48\xab\x41\x83\x38\0\x74\xf0\xc3", 17);
        pthread_create(&thread, 0, raise_flag, 0);
        ((void (*)(int, char *, int, int, atomic_int *))code)(0, code + (is_shared ? 4096 : 64), 16, 0, flag);
    }
    if (!strcmp(way, "generated-backoff")) {
        // 1: mov $1024, %ecx; 2: pause; dec %ecx; jnz 2b; cmpl $0, (%rdi); je 1b; ret
        void *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        memcpy(code, "\xb9\0\4\0\0\xf3\x90\xff\xc9\x75\xfa\x83\x3f\0\x74\xf0\xc3", 17);
        pthread_create(&thread, 0, raise_flag, 0);
        ((void (*)(atomic_int *))code)(flag);
    }
    // The same as "computation", with the count in a segment's base.
    if (!strcmp(way, "segment")) {
        pthread_create(&thread, 0, raise_flag, 0);
        __asm__ volatile("1: rdgsbase %%rax; inc %%rax; wrgsbase %%rax; cmp $3000000, %%rax; mov $0, %%eax\n"
                         "je 2f; xor %%eax, %%eax; pause; jmp 1b; 2:" ::: "rax");
        printf("flag %d, ", *flag);
    }
    if (!strcmp(way, "process") && fork() == 0) return raise_flag(0) != 0;
    if (!strcmp(way, "signal")) handle(SIGALRM, on_alarm, 0), ualarm(50000, 0);
    if (!strcmp(way, "profiler"))
        handle(SIGPROF, on_alarm, 0), setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {0, 50000}}, 0);
    if (!strcmp(way, "spinlock")) {
        pthread_spin_init(&spinlock, 0);
        pthread_create(&thread, 0, hold_spinlock, 0);
        hold_spinlock(0);
        pthread_join(thread, 0);
        *flag = 1;
    }
    if (!strcmp(way, "trylock")) {
        pthread_create(&thread, 0, set_guarded, 0);
        while (!*flag)
            if (!pthread_mutex_trylock(&mutex)) *flag = guarded, pthread_mutex_unlock(&mutex);
    }
    if (!strcmp(way, "backoff")) {
        pthread_create(&thread, 0, raise_flag, 0);
        for (int pauses = 1; !*flag; pauses = pauses < 1024 ? pauses * 2 : pauses)
            for (int turn = 0; turn < pauses; turn++) __builtin_ia32_pause();
    }
    if (!strcmp(way, "relay")) {
        pthread_create(&thread, 0, play, (void *)1);
        play(0);
        pthread_join(thread, 0);
        *flag = 1;
    }
    if (!strcmp(way, "long-relay")) {
        pthread_create(&thread, 0, play_for_long, (void *)1);
        play_for_long(0);
        pthread_join(thread, 0);
        *flag = 1;
    }
    if (!strcmp(way, "after-backoff")) {
        while (back_off()) {}
        pthread_create(&thread, 0, raise_flag, 0);
        while (!*flag) __asm__ volatile(".rept 200; nop; .endr");
    }
    if (!strcmp(way, "fenced-for-long")) {
        handle(SIGALRM, on_alarm, 0), alarm(90);
        while (!*flag) __asm__ volatile(".rept 256; pause; .endr; lock orq $0, (%%rsp)" ::: "memory");
    }
    if (!strcmp(way, "emulated-for-long")) {
        handle(SIGALRM, on_alarm, 0), alarm(90);
        while (!*flag) __asm__ volatile("fld1; fsin; fstp %st(0)");
    }
    // It blocks now and then, as a thread does that waits for a garbage collector.
    if (!strcmp(way, "collected"))
        for (; !*flag; usleep(20))
            for (volatile int turns = 0; turns < 10000000; turns++) {}
    // Nearly all its time is spent in the kernel.
    if (!strcmp(way, "costly"))
        for (int zeros = open("/dev/zero", O_RDONLY); !*flag;) {
            static char bytes[1 << 24];
            read(zeros, bytes, sizeof bytes);
        }
    if (!strcmp(way, "emulated")) {
        pthread_create(&thread, 0, raise_flag, 0);
        while (!*flag) __asm__ volatile("fld1; fsin; fstp %st(0)");
    }
    // Its registers repeat, but its memory doesn't: another thread must not get to run meanwhile.
    if (!strcmp(way, "computation")) {
        static volatile long turns;
        pthread_create(&thread, 0, raise_flag, 0);
        __asm__ volatile(".p2align 5; 1: incq %0; cmpq $400000000, %0; jne 1b" : "+m"(turns));
        printf("%ld turns, flag %d, ", turns, *flag);
    }
    // A loop that looks like a long cycle, and uses up what the watchdog may spend. Then a plain one.
    if (!strcmp(way, "afterwards")) {
        static volatile long turns;
        pthread_create(&thread, 0, raise_flag, 0);
        __asm__ volatile("1: lock incq %0; .rept 100; nop; .endr; cmpq $15000000, %0; jne 1b" : "+m"(turns));
        while (!*flag) {}
    }
    if (!strcmp(way, "benchmark"))
        for (; milliseconds() < 1; *flag = 1)
            for (volatile int turns = 0; turns < 100000; turns++) {}
    if (!strcmp(way, "counted")) {
        volatile long turns = 0;
        pthread_create(&thread, 0, raise_flag, 0);
        while (!*flag) turns++;
        fprintf(stderr, "%ld turns\n", turns);
    }
    if (!strcmp(way, "fenced")) {
        long turns = 0;
        pthread_create(&thread, 0, raise_flag, 0);
        while (!*flag) {
            turns++;
            __asm__ volatile("lock orq $0, (%%rsp)" ::: "memory");
        }
        fprintf(stderr, "%ld turns\n", turns);
    }
    // A circle, which the watchdog must leave to the count of fences.
    if (!strcmp(way, "fenced-circle")) {
        handle(SIGALRM, on_alarm, 0), ualarm(50000, 0);
        while (!*flag) __asm__ volatile(".rept 8; pause; .endr; lock addl $0, -64(%%rsp)" ::: "memory");
    }
    // Circles on which the general registers have each of their values twice.
    if (!strcmp(way, "blinker")) {
        static volatile char light;
        handle(SIGALRM, on_alarm, 0), ualarm(50000, 0);
        while (!*flag) __asm__ volatile("notb %0" : "+m"(light));
        fprintf(stderr, "%d\n", light);
    }
    if (!strcmp(way, "x87")) {
        long double sign = 1;
        handle(SIGALRM, on_alarm, 0), ualarm(50000, 0);
        while (!*flag) __asm__ volatile("fchs" : "+t"(sign));
        fprintf(stderr, "%Lf\n", sign);
    }
    if (!strcmp(way, "far")) {
        handle(SIGALRM, on_alarm, 0), ualarm(50000, 0);
        while (!*flag)
            __asm__ volatile("mov %%rsp, %%rcx; sub $128, %%rsp; mov %%ss, %%eax; push %%rax; push %%rcx; pushf\n"
                             "mov %%cs, %%eax; push %%rax; lea 1f(%%rip), %%rax; push %%rax; mov $40, %%ecx; iretq\n"
                             ".p2align 8; 1: .rept 100; pause; .endr; dec %%ecx; jnz 1b" ::: "rax", "rcx");
    }
    // A little over the limit of 24e9 units of work, which a translation gets through quickly.
    if (!strcmp(way, "over-limit"))
        for (int turn = 0; turn < 7800000; turn++, *flag = 1) __asm__ volatile(".rept 100; pause; .endr");
    if (!strcmp(way, "counting"))
        for (volatile long turns = 0; !*flag; turns++) {}

    // A circle of some hundred states, in registers, vector registers and memory.
    volatile double sign = 1;
    for (unsigned turn = 0; !*flag; turn = (turn + 1) % 14) {
        sign *= -1;
        __asm__ volatile("" : "+r"(turn));
    }
    printf("done at %ld ms\n", milliseconds());
}
