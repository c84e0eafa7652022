// Runs a page of a file, rewrites it, and runs it again, a few times over. The first argument says how it
// is rewritten, and the second whether it gets a `rdrand` in the end.
#include <setjmp.h>
#include <sys/socket.h>

#include "task.h"

enum { PAGE = 4096, DATA = PROT_READ | PROT_WRITE, CODE = PROT_READ | PROT_EXEC, ROUNDS = 4 };
static const char *way;
static int file, helper;
static char *data, *code, *third;
static sigjmp_buf after_zeros;

static int is(const char *name) { return !strcmp(way, name); }
static char *view(int protection, int kind) { return (char *)MUST(mmap(0, PAGE, protection, kind, file, 0)); }

static void leave_zeros(int signal) { siglongjmp(after_zeros, 1); }

// Zeros are `add %al, (%rax)`, which faults here. The old code would return.
static void expect_zeros(void) {
    signal(SIGSEGV, leave_zeros);
    if (sigsetjmp(after_zeros, 1)) return;
    __asm__ volatile("sub $128, %%rsp; call *%1; add $128, %%rsp" : : "a"(0L), "r"(code) : "memory", "cc");
    exit(2);
}

static void start_helper(void) {
    int ends[2];
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
    helper = ends[0];
    if (MUST(fork())) return;
    close(helper);
    for (char text[8]; read(ends[1], text, 8) == 8; MUST(write(ends[1], "", 1))) {
        munmap(memcpy(view(DATA, MAP_SHARED), text, 8), PAGE);
    }
    _exit(0);
}

static void rewrite(const char *text) {
    int ends[2];
    if (is("alias") || is("private") || is("grown")) memcpy(data, text, 8);
    if (is("same-view")) memcpy(code, text, 8);
    if (is("own-store")) ((void (*)(char *, long))(code + 64))(data, *(long *)text);
    if (is("late-alias")) munmap(memcpy(view(DATA, MAP_SHARED), text, 8), PAGE);
    if (is("reopened")) mprotect(data, PAGE, PROT_READ), mprotect(data, PAGE, DATA), memcpy(data, text, 8);
    if (is("moved")) {
        data = (char *)MUST(mremap(data, PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, view(PROT_NONE, MAP_PRIVATE)));
        memcpy(data, text, 8);
    }
    if (is("read")) MUST(pipe(ends)), MUST(write(ends[1], text, 8)), MUST(read(ends[0], data, 8));
    if (is("pwrite")) MUST(pwrite(file, text, 8, 0));
    if (is("duplicate")) munmap(memcpy((char *)MUST(mremap(data, 0, PAGE, MREMAP_MAYMOVE)), text, 8), PAGE);
    // Another private view runs too, and is gone before the store.
    if (is("two-private")) {
        char *other = view(CODE, MAP_PRIVATE);
        if (*code) ((int (*)(void))code)(), ((int (*)(void))other)();
        munmap(other, PAGE), memcpy(data, text, 8);
    }
    if (is("third-view")) memcpy(text[1] % 2 ? data : third, text, 8);
    if (is("punched")) MUST(madvise(data, PAGE, MADV_REMOVE)), expect_zeros(), memcpy(data, text, 8);
    if (is("truncated")) MUST(ftruncate(file, 0)), MUST(ftruncate(file, PAGE)), expect_zeros(), memcpy(data, text, 8);
    // The child is there before the code first runs, and maps the file only for its store.
    if (is("helper")) MUST(write(helper, text, 8)), MUST(read(helper, ends, 1));
    // The code runs between the fork and the child's store.
    if (is("late-child")) {
        if (MUST(fork()) == 0) usleep(1000), memcpy(data, text, 8), _exit(0);
        if (*code) ((int (*)(void))code)();
        wait(0);
    }
    if (is("child")) {
        if (MUST(fork()) == 0) memcpy(data, text, 8), _exit(0);
        wait(0);
    }
}

int main(int count, char **arguments) {
    way = arguments[1], file = MUST(memfd_create("code", 0));
    MUST(ftruncate(file, is("grown") ? 0 : PAGE));
    if (is("helper")) start_helper();
    if (is("third-view")) third = view(DATA, MAP_SHARED);
    data = view(DATA, MAP_SHARED);
    code = view(is("same-view") ? CODE | DATA : CODE, strstr(way, "private") ? MAP_PRIVATE : MAP_SHARED);
    MUST(ftruncate(file, PAGE));
    memcpy(data + 64, "\x48\x89\x37\xc3", 4);  // mov %rsi, (%rdi); ret
    for (int round = 0; round < ROUNDS; round++) {
        rewrite((char[8]){0xb8, round, 0, 0, 0, 0xc3});  // mov $round, %eax; ret
        if (((int (*)(void))code)() != round) return 1;
    }
    if (strcmp(arguments[2], "rdrand")) return 0;
    rewrite("\x48\x0f\xc7\xf0\x73\xfa\xc3");
    printf("%lx\n", ((long (*)(void))code)());
}
