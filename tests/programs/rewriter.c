// Runs a page of a file, rewrites it, and runs it again, a few times over. The first argument says how it
// is rewritten, and the second whether it gets a `rdrand` in the end.
#include "task.h"

enum { PAGE = 4096, DATA = PROT_READ | PROT_WRITE, CODE = PROT_READ | PROT_EXEC, ROUNDS = 4 };
static const char *way;
static int file;
static char *data, *code;

static int is(const char *name) { return !strcmp(way, name); }
static char *view(int protection, int kind) { return (char *)MUST(mmap(0, PAGE, protection, kind, file, 0)); }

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
    if (is("child")) {
        if (MUST(fork()) == 0) memcpy(data, text, 8), _exit(0);
        wait(0);
    }
}

int main(int count, char **arguments) {
    way = arguments[1], file = MUST(memfd_create("code", 0));
    MUST(ftruncate(file, is("grown") ? 0 : PAGE));
    data = view(DATA, MAP_SHARED);
    code = view(is("same-view") ? CODE | DATA : CODE, is("private") ? MAP_PRIVATE : MAP_SHARED);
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
