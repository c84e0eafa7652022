// Many of these share one real process under --pack. Each does what its argument says, and must not
// be able to tell.
#include "guest.h"

#include <immintrin.h>
#include <pthread.h>
#include <sys/mman.h>

// The distances between neighbouring homes.
static const long PROGRAMS = -(39396l << 20), STACKS = PROGRAMS;
static const size_t LARGE = 16 << 20;

static void nap(void) { usleep(3000); }

static char *map(size_t bytes) {
    return (char *)MUST(mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

static void require(int holds, const char *what) {
    if (!holds) printf("WRONG: %s\n", what), exit(1);
}

// Aims calls at the places where the hosts on either side keep their own copy of `own`.
static void trespass_beside(char *own, long distance) {
    int ends[2];
    MUST(pipe(ends)), MUST(write(ends[1], "12345678", 8));
    strcpy(own, "private");
    nap();
    for (char *other = own - distance; other != own + 3 * distance; other += 2 * distance) {
        void *page = (void *)((long)other & -4096);
        require(write(ends[1], other, 8) == -1 && errno == EFAULT, "it read a neighbour's memory");
        require(read(ends[0], other, 8) == -1 && errno == EFAULT, "it wrote a neighbour's memory");
        require(mprotect(page, 4096, PROT_NONE) == -1, "it protected a neighbour's memory");
        require(madvise(page, 4096, MADV_DONTNEED) == -1, "it discarded a neighbour's memory");
        munmap(page, 4096);
    }
    nap();
    require(!strcmp(own, "private"), "a neighbour changed its memory");
}

static void trespass(void) {
    static char in_program[8];
    char on_stack[8];
    trespass_beside(in_program, PROGRAMS), trespass_beside(on_stack, STACKS), trespass_beside(map(LARGE), STACKS);
}

// The registers that no call saves, with values that differ from host to host. Some hosts use only a few.
static void keep_registers(int index) {
    long mark = index + 1, sse, avx, x87 = mark, gs, number = SYS_nanosleep;
    unsigned csr = 0x1f80 | (index % 4) << 13;
    struct timespec time = {0, 3000000};
    _mm_setcsr(csr);
    if (index % 3 == 1) __asm__ volatile("fildq %0" : : "m"(x87));
    if (index % 3 == 2) __asm__ volatile("vmovq %0, %%xmm8; vinsertf128 $1, %%xmm8, %%ymm8, %%ymm8" : : "r"(mark));
    __asm__ volatile("wrgsbase %[mark]; movq %[mark], %%xmm9; syscall; movq %%xmm9, %[sse]; rdgsbase %[gs];"
                     "vextractf128 $1, %%ymm8, %%xmm9; movq %%xmm9, %[avx]; vzeroupper"
                     : "+a"(number), [sse] "=&r"(sse), [avx] "=&r"(avx), [gs] "=&r"(gs)
                     : [mark] "r"(mark), "D"(&time), "S"(0)
                     : "rcx", "r11", "xmm8", "xmm9", "memory");
    if (index % 3 == 1) __asm__ volatile("fistpq %0" : "=m"(x87));
    require(sse == mark && gs == mark && x87 == mark && _mm_getcsr() == csr, "a register changed");
    require(avx == (index % 3 == 2 ? mark : 0), "the upper half of a vector register changed");
}

static volatile int flag;
static void *raise_flag(void *unused) { return nap(), free(malloc(100)), flag = 1, unused; }

static void spin(void) {
    pthread_t other;
    pthread_create(&other, 0, raise_flag, 0);
    while (!flag) continue;
    pthread_join(other, 0);
}

// Computes for ever, and saves each new result. A counted `pause` is much work in little real time.
static void work(void) {
    int file = MUST(open("result", O_CREAT | O_WRONLY, 0600));
    for (long round = 0;; round++) {
        for (long step = 0; step < 1000; step++) __asm__ volatile(".rept 100; pause; .endr");
        pwrite(file, &round, sizeof round, 0);
    }
}

static int overflow(volatile char *above) {
    volatile char frame[1000] = {*above};
    return overflow(frame) + frame[1];
}

// One frame of so many mebibytes, of which it touches only the far end.
static __attribute__((noinline, optimize("no-stack-clash-protection"))) void leap(long mib, int calls) {
    volatile char frame[(mib << 20) + (64 << 10)];
    frame[0] = 1;
    if (calls) nap();
}

// Clears the last element of an empty array, whose length is unsigned.
static void chomp(long element_bytes) {
    static char in_program[4096];
    volatile unsigned length = 0;
    *(volatile char *)(in_program + 2048 + (length - 1) * element_bytes) = 0;
}

static void keep_a_file(int index) {
    int file = MUST(open("file", O_RDWR | O_CREAT, 0600)), back = -1;
    MUST(write(file, &index, sizeof index)), nap();
    MUST(pread(file, &back, sizeof back, 0));
    require(back == index, "a neighbour changed its file");
}

// Linux allows a process 65,530 mappings, unless it is told otherwise.
static void sprawl(void) {
    char *pages = map(30000 * 4096);
    for (int page = 0; page < 30000; page += 2) MUST(mprotect(pages + page * 4096l, 4096, PROT_READ));
}

int main(int count, char **words) {
    int index = atoi(words[1]);
    for (char **word = words + 2; *word; word++) {
        if (!strcmp(*word, "trespass")) trespass();
        if (!strcmp(*word, "registers")) keep_registers(index), keep_registers(index + 1);
        if (!strcmp(*word, "spin")) spin();
        if (!strcmp(*word, "file")) keep_a_file(index);
        if (!strcmp(*word, "sprawl")) sprawl();
        if (!strcmp(*word, "overflow")) overflow("");
        if (!strcmp(*word, "leap")) nap(), leap(atoi(word[1]), 0);
        if (!strcmp(*word, "leap-and-call")) nap(), leap(atoi(word[1]), 1);
        if (!strcmp(*word, "rest")) usleep(600000);
        if (!strcmp(*word, "chomp")) usleep(300000), chomp(atoi(word[1]));
        if (!strcmp(*word, "abort")) abort();
        if (!strcmp(*word, "gamble")) exit(arc4random() % 3);
        if (!strcmp(*word, "stray")) printf("%d\n", *(&flag - PROGRAMS / sizeof flag)), exit(1);
        if (!strcmp(*word, "peek")) nap(), (void)*(&flag - PROGRAMS / sizeof flag);
        if (!strcmp(*word, "poke")) nap(), *(&flag - PROGRAMS / sizeof flag) = 1;
        if (!strcmp(*word, "count-if-poked") && flag) for (volatile long n = 0;; n++) continue;
        if (!strcmp(*word, "work-if-poked") && flag) work();
        if (!strcmp(*word, "look-if-poked") && flag) access("/usr/bin/env", F_OK);
        if (!strcmp(*word, "count")) for (volatile long n = 0;; n++) continue;
        if (!strcmp(*word, "toil")) for (volatile long n = 0; n < 100000000; n++) continue;
        if (!strcmp(*word, "fork") && !fork()) _exit(0);
        if (!strcmp(*word, "spawn")) require(system("exit") == 0, "no shell ran");
        if (!strcmp(*word, "exec")) execl(words[0], words[0], words[1], "registers", NULL);
        if (!strcmp(*word, "reserve")) MUST(mmap(0, 1l << 36, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        if (!strcmp(*word, "stay")) for (;;) keep_registers(index++);
        nap();
    }
    puts("done");
}
