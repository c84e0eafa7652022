// Things to look at with a debugger. The argument says which.
#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

int ticks;
long total;
pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

void tick(int step, double share) {
    ticks += step;
    printf("tick %d %.2f\n", ticks, share);
    fflush(stdout);
}

void count(void) {
    for (int second = 0; second < 10; second++) {
        sleep(1);
        tick(1, second / 4.0);
    }
}

void add(long amount) {
    pthread_mutex_lock(&lock);
    total += amount;
    usleep(1000);
    pthread_mutex_unlock(&lock);
}

void *work(void *amount) {
    pthread_setname_np(pthread_self(), "worker");
    sleep(2);
    for (int round = 0; round < 20; round++) add((long)amount);
    return NULL;
}

void threads(void) {
    pthread_t workers[3];
    for (long index = 0; index < 3; index++) pthread_create(&workers[index], NULL, work, (void *)(index + 1));
    for (int index = 0; index < 3; index++) pthread_join(workers[index], NULL);
    printf("total %ld\n", total);
}

_Alignas(4096) volatile long conclusion[512];

// Computes for long enough to be metered, and too little to be counted.
void ponder(void) {
    asm volatile("mov $100000000, %%ecx; 1: .rept 8; imul %%rax, %%rax; .endr; dec %%ecx; jnz 1b" : : : "rax", "rcx", "cc");
    conclusion[0] = 1;
    getppid();
}

// All that a single step could show to a program, or get lost in.
void awkward(void) {
    unsigned long seen[5], number = SYS_getpid;
    struct timespec now;
    asm volatile("pushf; pop %0" : "=r"(seen[0]));
    asm volatile("before_call: mov $39, %%eax; syscall; mov %%r11, %1" : "+a"(number), "=r"(seen[1]) : : "rcx", "r11");
    asm volatile("rdtsc" : "=a"(seen[2]) : : "rdx");
    asm volatile("push %0; popf" : : "r"(seen[0]) : "cc");
    clock_gettime(CLOCK_MONOTONIC, &now);
    seen[3] = now.tv_nsec;
    seen[4] = getppid();
    write(1, seen, sizeof seen);
}

void watch_clock(void) {
    struct timespec start, now;
    clock_gettime(CLOCK_MONOTONIC, &start);
    do clock_gettime(CLOCK_MONOTONIC, &now);
    while (now.tv_sec < start.tv_sec + 2);
}

void family(void) {
    if (fork() == 0) {
        sleep(1);
        tick(100, 0);
        exit(0);
    }
    wait(NULL);
    if (vfork() == 0) {
        tick(10, 0);
        _exit(0);
    }
    tick(1, 0);
    execl("/proc/self/exe", "suspect", "count", NULL);
}

void on_signal(int number) { ticks = number; }

void crash(int *nowhere) {
    signal(SIGUSR1, on_signal);
    raise(SIGUSR1);
    *nowhere = ticks;
}

volatile int is_ready;

void *spin(void *unused) {
    while (!is_ready) {}
    tick(1, 0);
    return unused;
}

void spinner(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, spin, NULL);
    sleep(2);
    is_ready = 1;
    pthread_join(thread, NULL);
}

void done(void) {}

void *get_ready(void *unused) {
    usleep(1000);
    is_ready = 1;
    return unused;
}

// The first loop comes back to the same registers too, but ends by itself.
void wait_busily(void) {
    pthread_create(&(pthread_t){0}, NULL, get_ready, NULL);
    asm volatile("1: incl %0; cmpl $300, %0; jne 1b" : "+m"(ticks) : : "cc");
    total = 1;
    while (!is_ready) {}
    total = 2;
}

// The second half of the value comes a second after the first.
void receive(void) {
    static long value[2];
    long two = 2;
    int pair[2];
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    value[0] = 1;
    write(pair[1], &two, 8);
    if (fork() == 0) _exit(sleep(1) + (write(pair[1], &two, 8) != 8));
    recv(pair[0], value, 16, MSG_WAITALL);
    done();
}

long *block;

void reuse(void) {
    block = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    done();
    *block = 1;
    munmap(block, 4096);
    mmap(NULL, 1 << 30, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    mmap(block, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
    system("true");
    *block = 2;
}

#ifdef PLUGINS
void plugins(void) {
    for (ticks = 1; ticks <= 3; ticks++) {
        void *library = dlopen("/scenario/plugin.so", RTLD_NOW);
        ((void (*)(void))dlsym(library, "plug"))();
        if (ticks < 3) dlclose(library);
    }
    done();
}
#endif

volatile int is_held;

void *sample(void *unused) {
    for (int turn = 0; turn < 20; turn++) usleep(5000), putchar('0' + is_held);
    is_ready = 1;
    return unused;
}

// Its loop branches past a call, and so runs through the start of that call's trampoline.
void bypass(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, sample, NULL);
    while (!is_ready) {
        is_held = 1, is_held = 1, is_held = 0;
        __asm__ volatile("mov %0, %%eax; test %%eax, %%eax; jz 1f; xor %%eax, %%eax; syscall; 1:" ::"m"(is_held) : "rax", "rcx", "r11");
    }
}

// Its first store makes the stack grow.
void deep(void) {
    volatile char frame[1 << 20];
    frame[0] = 1;
    frame[1] = 2;
}

// Its first store is into a clean page.
void store(volatile char *frame) {
    frame[0] = 1;
    frame[1] = 2;
}

void mapped(void) {
    int file = fileno(tmpfile());
    if (!ftruncate(file, 4096)) store(mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
}

int main(int, char **arguments) {
    if (!strcmp(arguments[1], "count")) count();
    if (!strcmp(arguments[1], "threads")) threads();
    if (!strcmp(arguments[1], "awkward")) awkward();
    if (!strcmp(arguments[1], "ponder")) ponder();
    if (!strcmp(arguments[1], "clock")) watch_clock();
    if (!strcmp(arguments[1], "family")) family();
    if (!strcmp(arguments[1], "crash")) crash(NULL);
    if (!strcmp(arguments[1], "spinner")) spinner();
    if (!strcmp(arguments[1], "bypass")) bypass();
    if (!strcmp(arguments[1], "wait")) wait_busily();
    if (!strcmp(arguments[1], "receive")) receive();
    if (!strcmp(arguments[1], "reuse")) reuse();
    if (!strcmp(arguments[1], "deep")) deep();
    if (!strcmp(arguments[1], "mapped")) mapped();
#ifdef PLUGINS
    if (!strcmp(arguments[1], "plugins")) plugins();
#endif
    return 0;
}

#ifdef IS_GENERATED
// Code that has been writable counts as generated.
__attribute__((constructor)) static void rewrite_code(void) {
    extern char _init[], etext[];
    char *start = (char *)((long)_init & -4096);
    if (mprotect(start, etext - start, PROT_READ | PROT_WRITE | PROT_EXEC)) abort();
}
#endif
