// Long repeated string instructions: where they stop, and what a signal or a fault finds in the middle.
#include "task.h"

#include <sys/time.h>
#include <ucontext.h>

enum { BYTES = 32 << 20, PART = 1 << 16, PAGE = 4096 };
static char *area;
static volatile int was_inside;
extern char filling[];

static void look(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    if (registers[REG_RIP] != (greg_t)filling) return;
    if (registers[REG_RDI] + registers[REG_RCX] != (greg_t)area + BYTES) _exit(1);
    if (signal == SIGSEGV) mprotect(info->si_addr, PAGE, PROT_READ | PROT_WRITE);
    else was_inside |= registers[REG_RCX] > 0 && registers[REG_RCX] < BYTES;
}

static __attribute__((noinline, noclone)) void fill(int byte) {
    char *at = area;
    long count = BYTES;
    __asm__ volatile("filling: rep stosb" : "+D"(at), "+c"(count) : "a"(byte) : "memory");
    if (count || at != area + BYTES || area[BYTES - 1] != byte) _exit(1);
}

int main(void) {
    area = (char *)MUST(mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0));
    handle(SIGSEGV, look, 0), handle(SIGALRM, look, 0);
    mprotect(area + 3 * PART + PAGE, PAGE, PROT_READ), fill(1);
    for (long place = 2 * PART - 2; place <= 2 * PART + 1; place++) {
        char *at = area, *one = area, *other = area + BYTES / 2, *low = area;
        long counts[] = {-1, BYTES / 2, 1L << 32 | place};
        area[place] = 0;
        __asm__ volatile("repne scasb" : "+D"(at), "+c"(counts[0]) : "a"(0) : "memory");
        __asm__ volatile("repe cmpsb" : "+D"(one), "+S"(other), "+c"(counts[1])::"memory");
        __asm__ volatile("addr32 rep stosb" : "+D"(low), "+c"(counts[2]) : "a"(1) : "memory");
        printf("%ld %ld, %ld %ld, %ld %d\n", at - area, counts[0], one - area, counts[1], low - area, (int)counts[2]);
        area[place] = 1;
    }
    ualarm(500, 500);
    for (int round = 0; round < 100 && !was_inside; round++) fill(2);
    printf("interrupted: %d\n", was_inside);
}
