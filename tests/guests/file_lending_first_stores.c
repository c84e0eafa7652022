// The reader of a page that `vmsplice` has lent sees a store only if that is not the first since the page was mapped, or
// since a fork. A store counts even if it changes no byte.
#include "files.h"
#include <sys/mman.h>
#include <sys/uio.h>

#define PAGE 4096L
static int ends[2];

static volatile char *map(long pages, int flags, int fd) {
    char *start = (char *)MUST(mmap(0, pages * PAGE, PROT_READ | PROT_WRITE, MAP_PRIVATE | flags | (fd < 0) * MAP_ANONYMOUS, fd, 0));
    return madvise(start, pages * PAGE, MADV_NOHUGEPAGE), start;
}

static volatile char *filled(void) {
    volatile char *page = map(1, 0, -1);
    return *page = 'o', page;
}

static void lend(volatile char *page) { MUST(vmsplice(ends[1], &(struct iovec){(char *)page, 1}, 1, 0)); }

static char take(void) {
    char byte;
    return MUST(read(ends[0], &byte, 1)), byte ?: '0';
}

static void try(const char *name, volatile char *page) { lend(page), *page = 'n', printf("%s: %c\n", name, take()); }

static void fork_and_wait(void) {
    if (MUST(fork()) == 0) _exit(0);
    wait(0);
}

static void around_forks(void) {
    volatile char *page = filled(), *same = filled(), *by_call = filled(), *kept = filled();
    MUST(madvise((char *)kept, PAGE, MADV_DONTFORK));
    IN_CHILD(try("in the child", page), *page = 'o', try("again", page), *same = 'o', try("the same byte", same));
    try("in the parent", page), try("not inherited", kept);
    MUST(write(ends[1], "o", 1)), MUST(read(ends[0], (char *)by_call, 1)), try("stored by a call", by_call);
    *page = 'o', fork_and_wait(), try("after a second fork", page);
    *page = 'o', (void)!system("true"), try("after a spawn", page);

    volatile char stack[3 * PAGE];
    stack[PAGE] = 'o', try("on the stack", stack + PAGE);
    stack[PAGE] = 'o', fork_and_wait(), try("and after a fork", stack + PAGE);
}

static void around_changes_of_mappings(void) {
    volatile char *page = map(1, 0, -1);
    try("untouched", page);
    page = map(1, 0, -1), *page = 0, try("zeros", page);
    MUST(madvise((char *)page, PAGE, MADV_DONTNEED)), try("discarded", page);
    try("populated", map(1, MAP_POPULATE, -1));
    for (int is_shared = 0; is_shared < 2; is_shared++) {
        page = filled();
        if (is_shared) fork_and_wait();
        MUST(mprotect((char *)page, PAGE, PROT_NONE)), MUST(mprotect((char *)page, PAGE, PROT_READ | PROT_WRITE));
        try("moved", (char *)MUST(mremap((char *)page, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, map(1, 0, -1))));
    }
}

static void in_a_file(void) {
    put("file", "o");
    int fd = MUST(open("file", O_RDWR));
    volatile char *page = map(1, 0, fd);
    lend(page), *page = 'n', MUST(pwrite(fd, "w", 1, 0)), printf("the file's: %c\n", take());
    *page = 'w', try("its own", page);
    *page = 'o', fork_and_wait(), lend(page), MUST(pwrite(fd, "x", 1, 0)), printf("its own, but shared: %c\n", take());
}

// More separate pages than a process may have mappings.
static void scattered(void) {
    enum { PAGES = 140000 };
    volatile char *pages = map(PAGES, 0, -1);
    for (long page = 0; page < PAGES; page += 2) pages[page * PAGE] = 'o';
    try("the first of many", pages), try("between two", pages + PAGE);
}

int main(int count, char **arguments) {
    MUST(pipe(ends));
    around_forks(), around_changes_of_mappings(), in_a_file();
    if (count > 1) scattered();
}
