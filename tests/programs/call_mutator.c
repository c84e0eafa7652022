// Linked into another program, it spoils that program's syscalls: MUTATE_CALLS="SEED CALLS" PROGRAM.
//
// Random calls seldom build a state worth attacking, and the conformance guests build all that we
// know of. So the program runs again and again, and a seccomp filter brings its calls here. Some
// are made with a changed argument, or a change in what an argument points to, before they are
// made as they were meant.
#include <limits.h>
#include <link.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <ucontext.h>

#include "guest.h"
#include "random.h"
#include "supervisor.h"

enum { PAGE = 4096, WORDS = 40, ROUND_CALLS = 5000, PATIENCE_US = 100000 };
// The filter lets through the calls that are made from here. The page after it is missing.
static char *const GATE = (char *)0x123400000000, *const EDGE = (char *)0x123400000000 + 2 * PAGE;
static volatile struct { uint64_t calls, spoilt, successes; } *shared;
// A round lets the program get this far, and then spoils one call in `rarity`.
static uint64_t honest_calls, rarity;
static pid_t supervisor;

static long call(long number, const uint64_t *arguments) {
    register uint64_t r10 __asm__("r10") = arguments[3], r8 __asm__("r8") = arguments[4], r9 __asm__("r9") = arguments[5];
    __asm__ volatile("sub $128, %%rsp; call *%1; add $128, %%rsp"
                     : "+a"(number)
                     : "b"(GATE), "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory", "cc");
    return number;
}
#define CALL(name, ...) call(SYS_##name, (uint64_t[6]){__VA_ARGS__})

static uint64_t changed(uint64_t value) {
    const uint64_t edges[] = {
        0, -1, INT32_MAX, 1ul << 31, UINT32_MAX, 1ul << 32, INT64_MAX, 1ul << 63, -PAGE, 999999999, 65535, 1ul << 36,
        (1ul << 36) - 1, INT64_MAX - PAGE + 1, SHIM, SHIM - 1, SHIM + (4 << 20), SHIM + (1ul << 39) - 1, USER_END - 1};
    switch (draw(8)) {
    case 0 ... 1: return PICK(edges);
    case 2: return value ^ 1ul << draw(draw(2) ? 12 : draw(2) ? 32 : 64);
    case 3: return value + draw(9) - 4;
    case 4: return value + (draw(9) - 4) * PAGE;
    case 5: return draw(draw(2) ? 12 : 80);
    case 6: return (uint64_t)EDGE - draw(draw(2) ? 20 : PAGE);
    default: return draw(0) >> draw(64);
    }
}

// Points `value` at a changed copy of what it pointed to, if it did. Lists and messages hold
// further pointers.
static int change_behind(uint64_t *value, uint64_t (*copies)[WORDS], int depth) {
    uint64_t *copy = copies[depth];
    struct iovec to = {copy, sizeof *copies}, from = {(void *)*value, sizeof *copies};
    if (*value < 1 << 16 || CALL(process_vm_readv, CALL(getpid), (uint64_t)&to, 1, (uint64_t)&from, 1) <= 0) return 0;
    *value = (uint64_t)copy;
    unsigned byte = draw(draw(2) ? 16 : draw(2) ? 56 : sizeof *copies);
    if (depth > 0 && draw(3) && change_behind(&copy[byte / 8], copies, depth - 1)) return 1;
    if (draw(2)) copy[byte / 8] = changed(copy[byte / 8]);
    else if (draw(3)) ((uint32_t *)copy)[byte / 4] = changed(((uint32_t *)copy)[byte / 4]);
    else ((uint8_t *)copy)[byte] = draw(256);
    return 1;
}

static void spoil(long number, const uint64_t *meant) {
    uint64_t arguments[6], (*copies)[WORDS] = (void *)(EDGE - 9 * sizeof *copies);
    memcpy(arguments, meant, sizeof arguments);
    for (int changes = 1 + !draw(3) + !draw(8); changes-- > 0;) {
        uint64_t *argument = &arguments[draw(draw(2) ? 4 : 6)];
        if (!draw(3) || !change_behind(argument, copies + 3 * changes, 2)) *argument = changed(*argument);
    }
    for (int i = 0; i < 6; i++)
        if (abs((int)arguments[i]) == supervisor) return;
    if (number == SYS_kill && (int)arguments[0] == -1) return;
    shared->spoilt++;
    shared->successes += (uint64_t)call(number, arguments) < -(uint64_t)PAGE;
}

static void on_call(int signal, siginfo_t *info, void *opaque) {
    ucontext_t *context = opaque;
    greg_t *registers = context->uc_mcontext.gregs;
    uint64_t arguments[] = {
        registers[REG_RDI], registers[REG_RSI], registers[REG_RDX], registers[REG_R10], registers[REG_R8], registers[REG_R9]};
    if (++shared->calls > ROUND_CALLS) CALL(exit_group);
    if (shared->calls > honest_calls && !draw(rarity))
        for (int times = draw(8); times >= 0; times--) spoil(info->si_syscall, arguments);
    registers[REG_RAX] = call(info->si_syscall, arguments);
    // The mask that this handler restores is the one that the call left, but for our own signal.
    CALL(rt_sigprocmask, SIG_BLOCK, 0, (uint64_t)&context->uc_sigmask, 8);
    sigdelset(&context->uc_sigmask, SIGSYS);
}

static void trap_calls(void) {
    // These can't be made from a handler.
    const unsigned free[] = {SYS_rt_sigreturn, SYS_sigaltstack, SYS_clone, SYS_clone3, SYS_fork, SYS_vfork, SYS_exit, SYS_exit_group};
    struct sock_filter program[5 + COUNT(free)] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, instruction_pointer) + 4),
        BPF_JUMP(BPF_JMP | BPF_JEQ, (uint64_t)GATE >> 32, COUNT(free) + 2, 0),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        [3 + COUNT(free)] = BPF_STMT(BPF_RET, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    for (size_t i = 0; i < COUNT(free); i++) program[3 + i] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ, free[i], COUNT(free) - i, 0);
    MUST(sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = on_call, .sa_flags = SA_SIGINFO | SA_NODEFER}, 0));
    MUST(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    MUST(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){COUNT(program), program}));
}

static void interrupt(int signal) {}

// The first round spoils nothing, and shows how many calls the program makes.
static void begin_round(uint64_t length) {
    char folder[32];
    sprintf(folder, "/tmp/%lu", draw(0)), mkdir(folder, 0), chmod(folder, 0777), (void)!chdir(folder);
    setsid(), close_range(0, ~0u, 0), open("/dev/null", O_RDWR), (void)!dup(0), (void)!dup(0);
    // What a hog comes to is tested elsewhere.
    setrlimit(RLIMIT_AS, &(struct rlimit){1 << 30, 1 << 30}), setrlimit(RLIMIT_FSIZE, &(struct rlimit){1 << 22, 1 << 22});
    honest_calls = length ? draw(length) : ROUND_CALLS, rarity = 1 << draw(5);
    // A spoilt call may block for ever.
    timer_t timer;
    sigaction(SIGRTMAX, &(struct sigaction){.sa_handler = interrupt}, 0);
    timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMAX}, &timer);
    timer_settime(timer, 0, &(struct itimerspec){{0, PATIENCE_US * 1000}, {0, PATIENCE_US * 1000}}, 0);
    trap_calls();
}

// A spoilt call may truncate or overwrite a library. So its name goes to a copy, and no round can reach what we have mapped.
static int hide_library(struct dl_phdr_info *library, size_t size, void *unused) {
    char path[PATH_MAX];
    if (*library->dlpi_name != '/') return 0;
    int from = MUST(open(realpath(library->dlpi_name, path), O_RDONLY));
    MUST(unlink(path));
    int to = MUST(open(path, O_WRONLY | O_CREAT, 0755));
    while (MUST(sendfile(to, from, 0, 1 << 30))) {}
    return close(from), close(to), 0;
}

// Returns to the program only in its children.
__attribute__((constructor)) static void supervise(void) {
    if (!getenv("MUTATE_CALLS")) return;
    uint64_t calls, length = 0;
    sscanf(getenv("MUTATE_CALLS"), "%lu %lu", &state, &calls), unsetenv("MUTATE_CALLS");
    supervisor = MUST(setsid());
    become_supervisor();
    dl_iterate_phdr(hide_library, 0);
    shared = (void *)MUST(mmap(GATE + (1ul << 31), PAGE, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    MUST(mmap(GATE, EDGE - GATE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    memcpy(GATE, "\x0f\x05\xc3", 3);  // syscall; ret
    MUST(mprotect(GATE, PAGE, PROT_READ | PROT_EXEC));
    for (uint64_t rounds = 0, spoilt = 0, successes = 0;; rounds++) {
        if (spoilt >= calls || rounds >= calls) printf("%lu calls, %lu successes\n", spoilt, successes), _exit(0);
        state = draw(0), *shared = (typeof(*shared)){0};
        pid_t child = MUST(fork());
        if (child == 0) return state = draw(0), begin_round(length);
        // A round that has stopped making calls may be faulting for ever.
        for (uint64_t seen = -1; seen != shared->calls && waitpid(child, 0, WNOHANG) == 0; usleep(2 * PATIENCE_US)) seen = shared->calls;
        kill(-1, SIGKILL);
        while (waitpid(-1, 0, __WALL) > 0 || errno == EINTR) {}
        // A round that has written over the counts isn't believed.
        if (shared->calls > 2 * ROUND_CALLS || shared->spoilt > 8 * shared->calls || shared->successes > shared->spoilt) continue;
        spoilt += shared->spoilt, successes += shared->successes;
        if (!length) length = shared->calls;
    }
}
