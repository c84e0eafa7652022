// Each case is true on Linux, when run by root. Prints the names of those that are not.
#include "files.h"
#include "task.h"
#include <elf.h>
#include <mqueue.h>
#include <pty.h>
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

static char text[1 << 16];

static char *map(char *at, long bytes, int access, int flags) { return mmap(at, bytes, access, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0); }
static void limit(int resource, long value) { MUST(setrlimit(resource, &(struct rlimit){value, value})); }
static int end_of(pid_t child) { int end; return MUST(waitpid(child, &end, 0)), end; }
#define END_OF(...) ({ pid_t child = MUST(fork()); if (child == 0) __VA_ARGS__, _exit(0); end_of(child); })
#define CRASHES(...) (limit(RLIMIT_CORE, 0), (END_OF(__VA_ARGS__) & 0x7f) == SIGSEGV)

static int entries_of_a_guarded_process_are_roots(void) {
    MUST(setuid(65534));
    return status("/proc/self/status").st_uid == 0 && open("/proc/self/environ", O_RDONLY) < 0;
}

static int the_title_of_a_reaped_process_is_an_error(void) {
    pid_t child = MUST(fork());
    if (child == 0) _exit(0);
    int fd = MUST(open((sprintf(text, "/proc/%d/cmdline", child), text), O_RDONLY));
    return end_of(child), read(fd, text, 1) < 0;
}

static int a_processs_entries_cannot_be_spliced(void) {
    int ends[2];
    return pipe(ends), splice(open("/proc/self/cmdline", O_RDONLY), 0, ends[1], 0, 1, 0) < 0;
}

static int the_list_of_locks_has_waiters(void) {
    flock(open("locked", O_CREAT, 0600), LOCK_EX);
    pid_t child = MUST(fork());
    if (child == 0) flock(open("locked", O_RDONLY), LOCK_EX), _exit(0);
    usleep(500000), fread(text, 1, sizeof text - 1, fopen("/proc/locks", "r")), kill(child, SIGKILL);
    return strstr(text, "->") != NULL;
}

static int an_earlier_mapping_prevents_a_lease(void) {
    int fd = open("leased", O_CREAT, 0600);
    MUST(mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0)), close(fd);
    return fcntl(open("leased", O_RDONLY), F_SETLEASE, F_WRLCK) < 0;
}

static int a_lowered_limit_binds_the_stack(void) {
    limit(RLIMIT_STACK, 1 << 20);
    return CRASHES(((volatile char *)__builtin_frame_address(0))[-(4 << 20)] = 1);
}

static int a_stack_grows_up_to_a_guard(void) {
    char *room = map(0, 5 << 12, PROT_NONE, 0);
    munmap(room + 4096, 4 << 12);
    volatile char *stack = map(room + (4 << 12), 4096, PROT_READ | PROT_WRITE, MAP_FIXED | MAP_GROWSDOWN);
    return !CRASHES(stack[-1] = 1);
}

static int a_malformed_segment_kills_in_execve(void) {
    struct { Elf64_Ehdr header; Elf64_Phdr segment; } file = {
        {ELFMAG "\2\1\1", ET_EXEC, EM_X86_64, 1, 1 << 22, sizeof file.header, .e_phentsize = sizeof file.segment, 1},
        {PT_LOAD, PF_R, .p_vaddr = 1 << 22, .p_filesz = 2, .p_memsz = 1},
    };
    int fd = open("malformed", O_CREAT | O_WRONLY, 0700);
    write(fd, &file, sizeof file), close(fd);
    return CRASHES(execl("malformed", "malformed", NULL));
}

static int the_limit_on_pending_signals_is_the_users(void) {
    MUST(setuid(54321)), limit(RLIMIT_SIGPENDING, 1), mask(SIG_BLOCK, SIGRTMIN);
    MUST(sigqueue(getpid(), SIGRTMIN, (union sigval){0}));
    return END_OF(_exit(sigqueue(getpid(), SIGRTMIN, (union sigval){0}) < 0)) != 0;
}

static int the_start_key_does_not_undo_tcflow(void) {
    int master, slave;
    MUST(openpty(&master, &slave, NULL, NULL, NULL)), tcflow(slave, TCOOFF);
    write(master, "\21\n", 2), read(slave, text, 1), fcntl(slave, F_SETFL, O_NONBLOCK);
    return write(slave, "x", 1) < 0;
}

static int a_message_queue_has_a_size_and_a_mode_to_change(void) {
    mqd_t queue = MUST(mq_open("/process-corners", O_CREAT | O_RDWR, 0600, NULL));
    mq_unlink("/process-corners"), fchmod(queue, 0640);
    return status_of(queue).st_size > 0 && (status_of(queue).st_mode & 0777) == 0640;
}

static int an_unknown_registration_is_refused_before_its_ring_is_found(void) {
    return syscall(SYS_io_uring_register, 0, ~0U, NULL, 0) < 0 && errno == EINVAL;
}

static int a_timer_counts_as_a_pending_signal(void) {
    MUST(setuid(54322)), limit(RLIMIT_SIGPENDING, 1), mask(SIG_BLOCK, SIGRTMIN);
    MUST(sigqueue(getpid(), SIGRTMIN, (union sigval){0}));
    return timer_create(CLOCK_MONOTONIC, NULL, &(timer_t){0}) < 0;
}

static int a_forged_timer_signal_keeps_its_overruns(void) {
    siginfo_t info = {.si_signo = SIGUSR1, .si_code = SI_TIMER, .si_overrun = 5};
    sigset_t set = only(SIGUSR1);
    mask(SIG_BLOCK, SIGUSR1), timer_create(CLOCK_MONOTONIC, NULL, &(timer_t){0});
    syscall(SYS_rt_sigqueueinfo, getpid(), SIGUSR1, &info), sigwaitinfo(&set, &info);
    return info.si_overrun == 5;
}

static int nothing_can_be_sent_from_the_null_device(void) {
    int ends[2];
    return pipe(ends), sendfile(ends[1], open("/dev/null", O_RDONLY), NULL, 1) < 0;
}

static int a_processs_entries_refuse_not_to_wait(void) {
    return preadv2(open("/proc/self/cmdline", O_RDONLY), &(struct iovec){text, 1}, 1, 0, RWF_NOWAIT) < 0;
}

static int a_length_to_lock_wraps_round(void) {
    return mlock(map(0, 4096, PROT_READ, 0), -1) == 0;
}

#define CHECK(name) if (END_OF(_exit(!name())) != 0) puts(#name)

int main(void) {
    CHECK(entries_of_a_guarded_process_are_roots);
    CHECK(the_title_of_a_reaped_process_is_an_error);
    CHECK(a_processs_entries_cannot_be_spliced);
    CHECK(the_list_of_locks_has_waiters);
    CHECK(an_earlier_mapping_prevents_a_lease);
    CHECK(a_lowered_limit_binds_the_stack);
    CHECK(a_stack_grows_up_to_a_guard);
    CHECK(a_malformed_segment_kills_in_execve);
    CHECK(the_limit_on_pending_signals_is_the_users);
    CHECK(the_start_key_does_not_undo_tcflow);
    CHECK(an_unknown_registration_is_refused_before_its_ring_is_found);
    CHECK(a_timer_counts_as_a_pending_signal);
    CHECK(a_forged_timer_signal_keeps_its_overruns);
    CHECK(nothing_can_be_sent_from_the_null_device);
    CHECK(a_processs_entries_refuse_not_to_wait);
    CHECK(a_length_to_lock_wraps_round);
    CHECK(a_message_queue_has_a_size_and_a_mode_to_change);
}
