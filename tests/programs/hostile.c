// Gives the calls on memory and descriptors extreme arguments, or gives execve damaged programs.
// It passes by getting to its end.
#include "guest.h"
#include <elf.h>
#include <sys/mman.h>

#define COUNT(array) (sizeof array / sizeof *array)
// The calls may do as they like between here and the shim.
#define PLAYGROUND 0x6eff00000000

static uint64_t state = 1, *scratch;

static uint64_t draw(uint64_t bound) {
    state = state * 6364136223846793005 + 1442695040888963407;
    return (state >> 33) % bound;
}

static uint64_t extreme(void) {
    const uint64_t edges[] = {0, 4096, 1UL << 31, 1UL << 32, 1UL << 36, 1UL << 47, 1UL << 63};
    return draw(3) ? edges[draw(COUNT(edges))] - (draw(2) ? 0 : draw(2) ? 1 : 4096) : draw(40);
}

// Makes an argument of the kind that a letter names.
static uint64_t argument(char kind) {
    switch (kind) {
    case 'a': return draw(8) ? PLAYGROUND + 4096 * draw(64) : draw(2) ? 0x6f0000000000 : -4096 * draw(3) - 4096;
    case 'l': return draw(8) ? 4096 * draw(16) : draw(2) ? 1UL << 32 : -4096 * draw(3);
    case 'f': return 3 + draw(20);
    case 'p': return draw(8) ? (uint64_t)(scratch + draw(32)) : draw(2) * 8;
    case 's': return draw(draw(4) ? 8 : 32);
    case 'm': return draw(64) | MAP_FIXED | 1 << draw(21);
    case 'c': return draw(2) ? draw(17) : 1030 + draw(5);
    default: return extreme();
    }
}

static void nothing(int signal) {}

static void make_calls(long count) {
    static const struct { int number; char kinds[7]; } calls[] = {
        {SYS_mmap, "alsmfx"}, {SYS_munmap, "al"}, {SYS_mprotect, "als"}, {SYS_mremap, "all"}, {SYS_madvise, "als"},
        {SYS_msync, "axs"}, {SYS_mlock, "ax"}, {SYS_mbind, "axspxs"}, {SYS_get_mempolicy, "ppsas"},
        {SYS_pipe2, "p"}, {SYS_eventfd2, "xs"}, {SYS_timerfd_create, "s"}, {SYS_epoll_create1, ""},
        {SYS_close, "f"}, {SYS_dup3, "ff"}, {SYS_fcntl, "fcx"}, {SYS_lseek, "fxs"}, {SYS_ftruncate, "fl"},
        {SYS_read, "fax"}, {SYS_write, "fps"}, {SYS_pread64, "faxx"}, {SYS_pwritev2, "fpsxxs"}, {SYS_vmsplice, "fpss"},
        {SYS_splice, "fpfpss"}, {SYS_tee, "ffxs"}, {SYS_sendfile, "ffps"}, {SYS_copy_file_range, "fpfps"},
        {SYS_epoll_ctl, "fsfp"}, {SYS_epoll_pwait2, "fpxp"}, {SYS_ppoll, "psp"}, {SYS_select, "xpppp"},
        {SYS_timerfd_settime, "fspp"}, {SYS_timerfd_gettime, "fp"},
    };
    scratch = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (int signal = 1; signal < NSIG; signal++) sigaction(signal, &(struct sigaction){.sa_handler = nothing}, NULL);
    signal(SIGSEGV, SIG_DFL);
    ualarm(1000, 1000);
    while (count--) {
        if (count % 200 == 0) close_range(3, ~0U, 0), memfd_create("file", 0), open("/dev/ptmx", O_RDWR), open("/bin/sh", 0);
        scratch[draw(40)] = draw(4) ? extreme() : argument('a');
        int call = draw(COUNT(calls));
        uint64_t given[6] = {0};
        for (int i = 0; calls[call].kinds[i]; i++) given[i] = argument(calls[call].kinds[i]);
        syscall(calls[call].number, given[0], given[1], given[2], given[3], given[4], given[5]);
    }
}

static void run_damaged_programs(long count) {
    static uint64_t intact[1 << 15], image[1 << 15];
    long bytes = MUST(read(MUST(open("/bin/true", O_RDONLY)), intact, sizeof intact));
    long words = (sizeof(Elf64_Ehdr) + ((Elf64_Ehdr *)intact)->e_phnum * sizeof(Elf64_Phdr)) / 8;
    while (count--) {
        memcpy(image, intact, bytes);
        for (int damage = draw(4); damage >= 0; damage--) image[3 + draw(words - 3)] += extreme();
        if (draw(3) == 0) ((Elf64_Ehdr *)image)->e_type = ET_EXEC;
        int fd = MUST(open("damaged", O_WRONLY | O_CREAT | O_TRUNC, 0700));
        MUST(write(fd, image, bytes)), close(fd);
        pid_t child = fork();
        if (child == 0) close(1), close(2), ualarm(1000, 0), _exit(execl("damaged", "damaged", NULL));
        waitpid(child, NULL, 0);
    }
}

int main(int count, char **arguments) {
    (strcmp(arguments[1], "calls") ? run_damaged_programs : make_calls)(atol(arguments[2]));
    puts("survived");
}
