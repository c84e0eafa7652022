// A long, fixed series of random changes to the mappings in one small range.
#include "guest.h"
#include <setjmp.h>
#include <sys/mman.h>

#define PAGE 4096L
enum { PAGES = 24 };
static uint64_t state = 1;
static sigjmp_buf before_touching;
static char *arena;
static int file;

static unsigned draw(unsigned bound) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 33) % bound;
}

static void on_fault(int signal, siginfo_t *info, void *context) { siglongjmp(before_touching, signal * 1000 + info->si_code); }

static long touch(volatile unsigned char *byte, int writes) {
    int fault = sigsetjmp(before_touching, 0);
    return fault ? fault : writes ? (*byte = 1 + draw(200)) : *byte;
}

static long placed(char *address) { return address == MAP_FAILED ? -1 : (address - arena) / PAGE; }

static long step(int kind, char *at, long bytes, char *other) {
    const int accesses[] = {PROT_NONE, PROT_READ, PROT_READ | PROT_WRITE, PROT_READ | PROT_WRITE};
    int access = accesses[draw(4)], fixed = draw(4) ? MAP_FIXED : MAP_FIXED_NOREPLACE;
    switch (kind) {
    case 0: return placed(mmap(at, bytes, access, fixed | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    case 1: return placed(mmap(at, bytes, access, fixed | MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    case 2: return placed(mmap(at, bytes, access, fixed | MAP_SHARED, file, draw(4) * PAGE));
    case 3: return placed(mmap(at, bytes, access, fixed | MAP_PRIVATE, file, draw(4) * PAGE));
    case 4: return munmap(at, bytes);
    case 5: return mprotect(at, bytes, access);
    case 6: return madvise(at, bytes, MADV_DONTNEED);
    case 7: return msync(at, bytes, MS_ASYNC);
    case 8: return ftruncate(file, draw(8) * PAGE);
    // One page, because Linux's versions differ on a range that spans mappings.
    case 9: return placed(mremap(at, PAGE, bytes, 0));
    case 10:
        if (msync(at, PAGE, MS_ASYNC) || (other <= at && at < other + bytes)) return 0;
        return placed(mremap(at, PAGE, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, other));
    default: return touch((unsigned char *)at, kind % 2);
    }
}

int main(int count, char **arguments) {
    long steps = count > 1 ? atol(arguments[1]) : 10000;
    struct sigaction action = {.sa_sigaction = on_fault, .sa_flags = SA_SIGINFO | SA_NODEFER};
    sigaction(SIGSEGV, &action, NULL), sigaction(SIGBUS, &action, NULL);
    static char output[BUFSIZ];
    setbuf(stdout, output);
    file = MUST(memfd_create("file", 0));
    arena = mmap(0, (PAGES + 8) * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    while (steps--) {
        int kind = draw(30), page = draw(PAGES), pages = 1 + draw(6), other = draw(PAGES);
        long result = step(kind, arena + page * PAGE, pages * PAGE, arena + other * PAGE);
        printf("%d(%d, %d, %d) %ld %s\n", kind, page, pages, other, result, result < 0 ? strerrorname_np(errno) : "");
    }
    return 0;
}
