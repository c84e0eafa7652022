// Code that has been writable shows a later write to its file, except in the pages that have had a store.
#include "guest.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

enum { RX = PROT_READ | PROT_EXEC, RW = PROT_READ | PROT_WRITE, RWX = RW | RX };
extern char __executable_start[], answers[];
// Two pages, each with a function that returns its second byte.
asm(".text; .balign 4096; answers: .rept 2; .cfi_startproc; mov $1, %eax; ret; .cfi_endproc\n"
    ".cfi_startproc; mov $39, %eax; syscall; ret; .cfi_endproc; .balign 4096; .endr");

static int call(char *code) { return ((int (*)(void))code)(); }

static void follow(int first, int second) {
    int file = MUST(open("copy", O_RDWR | O_CREAT | O_TRUNC, 0700));
    long bytes = MUST(sendfile(file, open("/proc/self/exe", O_RDONLY), 0, 1 << 20)), at = answers - __executable_start;
    char *map = (char *)MUST(mmap(0, bytes, first, MAP_PRIVATE, file, 0)), *untouched = map + at, *own = untouched + 4096;
    if (first & PROT_EXEC) SHOW(call(untouched)), SHOW(call(own));
    MUST(mprotect(map, bytes, second));
    // It changes no byte, but the page is the program's own from now on.
    *(volatile char *)(own + 1) = 1;
    MUST(mprotect(map, bytes, RX));
    SHOW(call(untouched)), SHOW(call(own));
    MUST(pwrite(file, "\2", 1, at + 1)), MUST(pwrite(file, "\2", 1, at + 4097));
    SHOW(untouched[1]), SHOW(call(untouched)), SHOW(call(own));
    SHOW(call(untouched + 6) == getpid()), SHOW(call(own + 6) == getpid());
    MUST(munmap(map, bytes)), MUST(close(file)), MUST(unlink("copy"));
}

int main(void) { follow(RX, RW), follow(RX, RWX), follow(RWX, RWX), follow(RW, RW), follow(PROT_READ, RWX); }
