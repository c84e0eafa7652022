// On tmpfs the first touch of a page gives it a block and maps it writable, also through an executable mapping.
#include "files.h"
#include <sys/mman.h>

#define PAGE 4096L
#define ALL (PROT_READ | PROT_WRITE | PROT_EXEC)
static int fd;

static char *map(int protection, int flags) { return (char *)MUST(mmap(0, 64 * PAGE, protection, flags, fd, 0)); }

static void show_file(const char *after) {
    printf("%s: %ld pages, %s\n", after, status_of(fd).st_blocks / 8, status_of(fd).st_mtime == 5 ? "undated" : "dated");
    MUST(futimens(fd, (struct timespec[]){{5}, {5}}));
}

int main(void) {
    fd = MUST(memfd_create("code", 0));
    MUST(ftruncate(fd, 64 * PAGE));
    volatile char *all = map(ALL, MAP_SHARED), *code = map(PROT_READ | PROT_EXEC, MAP_SHARED), *own = map(ALL, MAP_PRIVATE);
    // With huge pages on tmpfs, Linux gives more.
    all[0] = 1, NEEDS(status_of(fd).st_blocks == 8), show_file("a store");
    (void)all[2 * PAGE], all[2 * PAGE] = 1, show_file("a load and a store");
    (void)code[4 * PAGE], (void)own[6 * PAGE], show_file("loads");

    // mov $7, %eax; ret. The first instruction lies in two pages.
    MUST(pwrite(fd, "\xb8\x07\0\0\0\xc3", 6, 32 * PAGE - 2)), show_file("a write");
    SHOW(((int (*)(void))(all + 32 * PAGE - 2))()), SHOW(((int (*)(void))(code + 32 * PAGE - 2))());
    all[32 * PAGE - 1] = 8, all[32 * PAGE] = 0, show_file("stores into code that has run");
    SHOW(((int (*)(void))(code + 32 * PAGE - 2))()), SHOW(((int (*)(void))(own + 32 * PAGE - 2))());

    // A `ret` in the last byte of its page leaves the next page a hole.
    MUST(pwrite(fd, "\xc3", 1, 41 * PAGE - 1)), show_file("another write");
    ((void (*)(void))(code + 41 * PAGE - 1))(), show_file("a call");
    // A `mov` whose operand is the zeros of a hole, and `add %al, (%rax)` after it.
    MUST(pwrite(fd, "\xb8", 1, 51 * PAGE - 1)), show_file("a third write");
    IN_CHILD(((void (*)(void))(code + 51 * PAGE - 1))());
    show_file("a fetch from a hole");
}
