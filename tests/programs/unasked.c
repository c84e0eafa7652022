// Does what its argument names, without asking whether the processor or Linux can, and prints whether that worked.
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static void refused(int number) {
    puts("refused"), fflush(stdout);
    _exit(0);
}

// Each returns at once.
typedef void Code(void);
Code sha, evex, half_floats, xop, invalid;
asm(".text; sha: sha256rnds2 %xmm1, %xmm2; ret\n"
    "evex: vpternlogd $0, %xmm1, %xmm1, %xmm1; ret\n"
    "half_floats: .byte 0x62, 0xf5, 0x7c, 0x08, 0x58, 0xc0; ret\n"
    "xop: vprotb $1, %xmm0, %xmm0; ret\n"
    "invalid: ud2; ret");

static void vsyscall(void) { (void)*(volatile char *)0xffffffffff600000; }

int main(int count, char **arguments) {
    const char *names[] = {"sha", "evex", "half-floats", "xop", "invalid", "vsyscall"};
    Code *codes[] = {sha, evex, half_floats, xop, invalid, vsyscall}, *code = 0;
    for (int at = 0; at < 6; at++)
        if (!strcmp(arguments[1], names[at])) code = codes[at];
    signal(SIGILL, refused), signal(SIGSEGV, refused);
    if (count > 2) code = memcpy(mmap(0, 4096, 7, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), code, 16);
    code();
    puts("worked");
}
