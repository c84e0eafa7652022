// Anonymous mappings: placement, protection, advice, the break, and what a child inherits.
#include "guest.h"
#include <sys/mman.h>

#define PAGE 4096L
#define RW (PROT_READ | PROT_WRITE)
#define PRIVATE (MAP_PRIVATE | MAP_ANONYMOUS)

static char *pages(long count, int flags) { return (char *)MUST(mmap(0, count * PAGE, RW, flags, -1, 0)); }

static void bad_arguments(void) {
    char *p = pages(4, PRIVATE);
    TRY(mmap(0, 0, RW, PRIVATE, -1, 0));
    TRY(mmap(0, PAGE, RW, MAP_ANONYMOUS, -1, 0));
    TRY(mmap(0, PAGE, RW, MAP_PRIVATE, -1, 0));
    TRY(mmap(0, -PAGE, RW, PRIVATE, -1, 0));
    TRY(mmap(0, 1L << 47, PROT_NONE, PRIVATE, -1, 0));
    TRY(syscall(SYS_mmap, 0L, PAGE, RW, PRIVATE, -1, 1L));
    TRY(mmap(p + 1, PAGE, RW, PRIVATE | MAP_FIXED, -1, 0));
    TRY(mmap(p, PAGE, RW, PRIVATE | MAP_FIXED_NOREPLACE, -1, 0));
    TRY(mmap((void *)-PAGE, PAGE, RW, PRIVATE | MAP_FIXED, -1, 0));
    SHOW(munmap(p + 1, PAGE));
    SHOW(munmap(p, 0));
    SHOW(munmap(p, -PAGE));
    SHOW(mprotect(p + 1, PAGE, RW));
    SHOW(mprotect(p, PAGE, 0x100));
    SHOW(mprotect(p, 0, RW));
    SHOW(madvise(p + 1, PAGE, MADV_DONTNEED));
    SHOW(madvise(p, PAGE, 77));
    SHOW(msync(p, PAGE, MS_SYNC | MS_ASYNC));
    SHOW(mlock2(p, PAGE, 2));
    SHOW(mlockall(0));
}

static void holes(void) {
    char *p = pages(4, PRIVATE);
    unsigned char resident[4];
    p[0] = p[3 * PAGE] = 7;
    SHOW(munmap(p + PAGE, PAGE));
    SHOW(munmap(p + PAGE, PAGE));
    SHOW(msync(p, 4 * PAGE, MS_SYNC));
    SHOW(mincore(p, 4 * PAGE, resident));
    SHOW(mincore(p, PAGE, resident));
    SHOW(resident[0]);
    SHOW(mlock(p, 4 * PAGE));
    SHOW(munlock(p, PAGE));
    SHOW(madvise(p, 4 * PAGE, MADV_DONTNEED));
    SHOW(p[0] + p[3 * PAGE]);
    SHOW(mprotect(p, 4 * PAGE, PROT_READ));
    IN_CHILD(p[0] = 1);
    IN_CHILD(p[3 * PAGE] = 1);
    IN_CHILD(p[PAGE] = 1);
    SHOW(getcwd(p, 4096) == NULL && errno == EFAULT);
    SHOW(mmap(p + PAGE, PAGE, RW, PRIVATE, -1, 0) == p + PAGE);
    SHOW(mmap(p + PAGE, PAGE, RW, PRIVATE, -1, 0) == p + PAGE);
    SHOW((uintptr_t)mmap(0, PAGE, RW, PRIVATE | MAP_32BIT, -1, 0) < 1UL << 31);
}

static void inheritance(void) {
    char *private = pages(3, PRIVATE), *shared = pages(2, MAP_SHARED | MAP_ANONYMOUS);
    private[0] = private[PAGE] = private[2 * PAGE] = shared[0] = 1;
    SHOW(madvise(private + PAGE, PAGE, MADV_WIPEONFORK));
    SHOW(madvise(private + 2 * PAGE, PAGE, MADV_DONTFORK));
    SHOW(madvise(shared, PAGE, MADV_WIPEONFORK));
    IN_CHILD(SHOW(private[0]), SHOW(private[PAGE]), private[0] = shared[PAGE] = 2);
    IN_CHILD(SHOW(msync(private + 2 * PAGE, PAGE, MS_ASYNC)), private[2 * PAGE] = 2);
    SHOW(private[0] + private[PAGE]);
    SHOW(shared[PAGE]);
    SHOW(madvise(shared, PAGE, MADV_DONTNEED));
    SHOW(shared[0]);
    SHOW(madvise(shared, PAGE, MADV_FREE));
    SHOW(madvise(shared, PAGE, MADV_REMOVE));
    SHOW(shared[0]);
    SHOW(madvise(private, PAGE, MADV_REMOVE));
    SHOW(mlock(private, PAGE));
    SHOW(madvise(private, PAGE, MADV_DONTNEED));
    SHOW(munlockall());
    SHOW(madvise(private, PAGE, MADV_DONTNEED));
}

static void remapping(void) {
    char *p = pages(8, PRIVATE), *target = pages(8, PRIVATE);
    p[0] = 5;
    TRY(mremap(p, 2 * PAGE, 4 * PAGE, 0));
    TRY(mremap(p, 2 * PAGE, 0, 0));
    TRY(mremap(p, 0, PAGE, MREMAP_MAYMOVE));
    TRY(mremap(p, PAGE, PAGE, MREMAP_FIXED, target));
    TRY(mremap(p, 2 * PAGE, 2 * PAGE, MREMAP_FIXED | MREMAP_MAYMOVE, p + PAGE));
    p[3 * PAGE] = 6;
    SHOW(mremap(p, 8 * PAGE, 2 * PAGE, 0) == p);
    TRY(mremap(p + 2 * PAGE, PAGE, 2 * PAGE, MREMAP_MAYMOVE));
    SHOW(mremap(p, 2 * PAGE, 4 * PAGE, 0) == p);
    SHOW(p[3 * PAGE]);
    SHOW(mremap(p, 4 * PAGE, 6 * PAGE, MREMAP_FIXED | MREMAP_MAYMOVE, target) == target);
    SHOW(target[0] + target[5 * PAGE]);
    SHOW(msync(p, PAGE, MS_ASYNC));
    char *moved = mremap(target, PAGE, 1000 * PAGE, MREMAP_MAYMOVE);
    SHOW(moved != target && moved[0] == 5 && moved[999 * PAGE] == 0);
    char *taken = (char *)syscall(SYS_mremap, moved, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, 0L);
    SHOW(taken[0] * 10 + moved[0]);

    char *shared = pages(1, MAP_SHARED | MAP_ANONYMOUS);
    char *alias = mremap(shared, 0, PAGE, MREMAP_MAYMOVE);
    alias[0] = 9;
    SHOW(shared[0]);
}

static void the_break(void) {
    char *start = (char *)((syscall(SYS_brk, 0L) + PAGE - 1) & -PAGE);
    SHOW((char *)syscall(SYS_brk, start + 5000) - start);
    start[PAGE] = 1;
    SHOW((char *)syscall(SYS_brk, start) - start);
    SHOW((char *)syscall(SYS_brk, start + 2 * PAGE) - start);
    SHOW(start[PAGE]);
    SHOW((char *)syscall(SYS_brk, 4096L) - start);
    SHOW((char *)syscall(SYS_brk, -1L) - start);
    MUST(mmap(start + 8 * PAGE, PAGE, RW, PRIVATE | MAP_FIXED, -1, 0));
    SHOW((char *)syscall(SYS_brk, start + 16 * PAGE) - start);
}

static int descend(int depth) {
    volatile char frame[1024] = {1};
    return depth == 0 ? 0 : descend(depth - 1) + frame[0];
}

int main(void) {
    bad_arguments();
    holes();
    inheritance();
    remapping();
    IN_CHILD(the_break());
    TRY(mmap(0, 1L << 40, PROT_NONE, PRIVATE | MAP_NORESERVE, -1, 0));
    SHOW(descend(4000));
    return 0;
}
