// Makes random syscalls with random arguments: random_calls SEED CALLS.
//
// Blind arguments seldom get past a call's first check, so those that gave a success or a rare
// errno are kept and mutated. The calls are made by short-lived children, which may wreck
// themselves as they like.
#include <arpa/inet.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <sys/un.h>

#include "io_uring.h"
#include "random.h"
#include "supervisor.h"

enum { NUMBERS = 470, KEPT = 64, BATCH = 600, OBJECTS = 256, OBJECT_BYTES = 256, PAGE = 4096 };
// Objects to point at, and then pages to map, unmap and protect.
static char *const ARENA = (char *)0x20000000, *const PAGES = (char *)0x20000000 + OBJECTS * OBJECT_BYTES;

static struct {
    uint64_t calls, successes, kept[NUMBERS][KEPT][6];
    uint8_t is_kept[NUMBERS][KEPT];
} *shared;
static pid_t supervisor, self;
static Ring ring;
// A batch makes most of its calls from a few runs of numbers, so that they meet each other's effects.
static unsigned favourites[4];

static uint64_t object(void) { return (uint64_t)ARENA + draw(OBJECTS) * OBJECT_BYTES; }

static uint64_t value(void) {
    const uint64_t edges[] = {
        INT32_MAX, 1ul << 31, UINT32_MAX, 1ul << 32, INT64_MAX, 1ul << 63, -1, -2, -PAGE, 999999999,
        1ul << 36, (1ul << 36) - PAGE, INT64_MAX - PAGE + 1, SHIM, SHIM - PAGE, SHIM + (4 << 20),
        SHIM + (1ul << 39), USER_END, USER_END - 4, 0xffffffffff600000, (uint64_t)PAGES - 3};
    const uint64_t sizes[] = {4, 8, 12, 16, 24, 28, 32, 48, 64, 88, 110, 128, 256, PAGE, 3 * PAGE, 70000};
    const uint64_t commands[] = {
        0x5400 + draw(0x62), 0x8900 + draw(0x50), 1024 + draw(16), 0x80045430 + draw(16),
        0x40045430 + draw(16), 128 + draw(14), 256 + draw(32), AF_INET6, IPPROTO_IPV6, self + draw(3)};
    switch (draw(20)) {
    case 0 ... 2: return 0;
    case 3 ... 4: return draw(4);
    case 5 ... 7: return draw(32);
    case 8: return draw(80);
    case 9 ... 12: return object();
    case 13: return (uint64_t)PAGES + draw(16) * PAGE;
    case 14: return PICK(sizes);
    case 15: return PICK(edges);
    case 16: return 1ul << draw(32) | draw(2) << draw(24) | draw(4);
    case 17: return PICK(commands);
    case 18: return draw(2) ? (uint64_t)AT_FDCWD : -draw(20);
    default: return draw(0) >> draw(64);
    }
}

// What an object is depends on its place, so that a kept pointer keeps its meaning.
static void fill(unsigned place) {
    const char *paths[] = {
        "", ".", "..", "/", "a", "b", "a/b", "a/../b/", "d", "d/e", "fifo", "link", "/tmp/x", "user.x",
        "/dev/null", "/dev/zero", "/dev/ptmx", "/dev/pts/0", "/dev/tty", "/dev/shm/x", "/bin/true",
        "/proc/self", "/proc/self/fd/5", "/proc/self/maps", "/proc/self/mem", "/proc/self/exe",
        "/proc/self/stat", "/proc/net/tcp", "/proc/sys/kernel/hostname", "/sys/class/net", "/etc/passwd", "lo"};
    void *at = ARENA + place * OBJECT_BYTES;
    uint64_t *words = at;
    for (int i = 0; i < OBJECT_BYTES / 8; i++) words[i] = place % 8 == 7 && draw(4) ? 0 : value();
    switch (place % 8) {
    case 0: strcpy(at, paths[place / 8 % COUNT(paths)]); break;
    case 1:
        memset(at, 0, 128);
        uint16_t port = htons(draw(3) + 52);
        if (place / 8 % 3 == 0) *(struct sockaddr_in *)at = (struct sockaddr_in){AF_INET, port, {draw(2) * htonl(0x7f000001)}};
        if (place / 8 % 3 == 1) *(struct sockaddr_in6 *)at = (struct sockaddr_in6){AF_INET6, port, 0, in6addr_loopback};
        if (place / 8 % 3 == 2) *(struct sockaddr_un *)at = (struct sockaddr_un){AF_UNIX, {draw(2) * 's', 'a' + draw(3)}};
        break;
    case 2:  // Ranges of memory.
        for (int i = 0; i < 32; i += 2) words[i] = draw(8) ? object() : value(), words[i + 1] = draw(8) ? draw(200) : value();
        break;
    case 3:  // Times.
        for (int i = 0; i < 8; i += 2) words[i] = draw(3) ? 0 : value(), words[i + 1] = draw(8) ? draw(900000) : value();
        break;
    case 4:  // A message, whose control data is in the next object.
        *(struct msghdr *)at = (struct msghdr){draw(2) ? at - 3 * OBJECT_BYTES : 0, draw(2) ? 28 : value(),
            at - 2 * OBJECT_BYTES, draw(4), at + OBJECT_BYTES, draw(2) * 24, 0};
        break;
    case 5:
        for (int i = 0; i < OBJECT_BYTES / 4; i++) ((uint32_t *)at)[i] = draw(2) ? draw(12) : value();
        if (draw(2)) words[0] = 16 + 4 * draw(4), words[1] = draw(2) ? 1 | (1 + draw(2)) << 32 : draw(2) * 41 | draw(70) << 32;
    }
}

static void open_one_of_everything(void) {
    int pair[2], one = 1;
    syscall(SYS_close_range, 0, ~0u, 0);
    mkdir("d", 0777), mkfifo("fifo", 0666), (void)!symlink("a", "link");
    (void)!write(open("a", O_RDWR | O_CREAT, 0666), ARENA, 9000);
    open("d", O_RDONLY), open("/bin/true", O_RDONLY), (void)!pipe(pair), (void)!write(pair[1], ARENA, 100);
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair), socketpair(AF_UNIX, draw(2) ? SOCK_DGRAM : SOCK_SEQPACKET, 0, pair);
    struct sockaddr_in address = {AF_INET, htons(53), {htonl(0x7f000001)}};
    int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), datagrams = socket(AF_INET, SOCK_DGRAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &one, sizeof one);
    bind(listener, (void *)&address, sizeof address), listen(listener, 2);
    connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address), accept(listener, 0, 0);
    bind(datagrams, (void *)&address, sizeof address), connect(datagrams, (void *)&address, sizeof address);
    socket(AF_INET6, SOCK_STREAM, 0), socket(AF_INET6, SOCK_DGRAM, 0), socket(AF_NETLINK, SOCK_RAW, 0);
    socket(AF_INET, SOCK_RAW, IPPROTO_ICMP), socket(AF_UNIX, SOCK_STREAM, 0);
    epoll_create1(0), epoll_create1(0), eventfd(1, 0), timerfd_create(CLOCK_MONOTONIC, 0), inotify_init();
    signalfd(-1, (sigset_t *)object(), 0), memfd_create("m", MFD_ALLOW_SEALING), syscall(SYS_pidfd_open, self, 0);
    int terminal = open("/dev/ptmx", O_RDWR);
    unlockpt(terminal), ioctl(terminal, TIOCGPTPEER, O_RDWR), open("/dev/zero", O_RDWR);
    const unsigned kinds[] = {0, 0, IORING_SETUP_SQPOLL, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN};
    ring = open_ring(8, PICK(kinds));
    enroll(&ring, IORING_REGISTER_FILES, (int[]){0, 3, 4, 5, 6, -1, -1, 9}, 8);
    enroll(&ring, IORING_REGISTER_BUFFERS, &(struct iovec){ARENA, OBJECTS * OBJECT_BYTES}, 1);
}

// A new thread or process ends at once, before it can use a stack that may not be there.
static long call(long number, const uint64_t *arguments) {
    register uint64_t r10 __asm__("r10") = arguments[3], r8 __asm__("r8") = arguments[4], r9 __asm__("r9") = arguments[5];
    long creates = number == SYS_clone3 || (number >= SYS_clone && number <= SYS_vfork);
    __asm__ volatile("syscall; test %%rbx, %%rbx; jz 1f; test %%rax, %%rax; jnz 1f; mov $60, %%eax; syscall; 1:"
                     : "+a"(number)
                     : "b"(creates), "D"(arguments[0]), "S"(arguments[1]), "d"(arguments[2]), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory", "cc");
    return number;
}

static void make_a_call(void) {
    long number = draw(4) ? (PICK(favourites) + draw(12)) % NUMBERS : draw(NUMBERS);
    int is_fatal = number == SYS_exit || number == SYS_exit_group || number == SYS_rt_sigreturn;
    if ((number > SYS_rseq && number < SYS_pidfd_send_signal) || (is_fatal && draw(20))) return;
    uint64_t arguments[6];
    unsigned slot = draw(KEPT);
    for (int tries = 0; tries < 20 && !shared->is_kept[number][slot]; tries++) slot = draw(KEPT);
    int is_fresh = !shared->is_kept[number][slot] || !draw(8);
    for (int i = 0; i < 6; i++) {
        arguments[i] = is_fresh || !draw(4) ? value() : shared->kept[number][slot][i];
        if (abs((int)arguments[i]) == supervisor) return;
    }
    if (number == SYS_kill && (int)arguments[0] == -1) return;

    shared->calls++;
    long result = call(number, arguments);
    int error = result < 0 && result > -PAGE ? -result : 0;
    shared->successes += !error;
    if (error == EINVAL || error == EBADF || error == ENOSYS || error == ENOTSOCK) return;
    slot = error ? error % 8 : 8 + (arguments[0] % 7 + arguments[1] + 3 * arguments[2]) % (KEPT - 8);
    memcpy(shared->kept[number][slot], arguments, sizeof arguments);
    shared->is_kept[number][slot] = 1;
}

// Most operations insist that most fields are zero.
static uint64_t field(unsigned rarity) { return draw(rarity) ? 0 : value(); }

static void make_requests(void) {
    for (int left = 1 + draw(4); left > 0; left--, shared->calls++) {
        Sqe sqe = {.opcode = draw(4) ? (PICK(favourites) + draw(4)) % 60 : draw(70), .user_data = draw(4)};
        sqe.flags = draw(2) << draw(7) | !draw(4) << draw(7), sqe.ioprio = draw(6) ? 0 : draw(16);
        sqe.fd = draw(8) ? draw(32) : value(), sqe.addr = draw(2) ? object() : draw(2) ? draw(4) : field(2);
        sqe.len = draw(2) ? draw(3) : field(2), sqe.off = field(3), sqe.rw_flags = draw(4) ? field(4) : 1 << draw(7);
        sqe.buf_index = !draw(8), sqe.file_index = field(6), sqe.addr3 = field(8);
        push(&ring, sqe);
    }
    enter(&ring, 8, 0, IORING_ENTER_GETEVENTS);
    for (unsigned left = ready(&ring) % 32 * draw(2); left > 0 && ready(&ring); left--) shared->successes += take(&ring).res >= 0;
}

static void interrupt(int signal) {}

static void *make_calls(void *unused) {
    for (int i = 0; i < BATCH; i++) fill(draw(OBJECTS)), draw(8) ? make_a_call() : make_requests();
    return 0;
}

static void make_a_batch(void) {
    self = setsid();
    // What a hog comes to is tested elsewhere.
    setrlimit(RLIMIT_AS, &(struct rlimit){1 << 30, 1 << 30}), setrlimit(RLIMIT_FSIZE, &(struct rlimit){1 << 20, 1 << 20});
    for (int signal = 1; signal < NSIG; signal++)
        if (signal != SIGSEGV && signal != SIGBUS && signal != SIGILL && signal != SIGTRAP && signal != SIGFPE)
            sigaction(signal, &(struct sigaction){.sa_handler = interrupt}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, 0);
    for (unsigned place = 0; place < OBJECTS; place++) fill(place);
    open_one_of_everything();
    if (draw(2)) (void)!setuid(1234);
    const unsigned busiest[] = {SYS_read, SYS_mmap, SYS_ioctl, SYS_socket, SYS_sendto, SYS_semget, SYS_fcntl, SYS_splice, SYS_io_uring_setup};
    for (int i = 0; i < 4; i++) favourites[i] = i < 2 ? PICK(busiest) : draw(NUMBERS);
    // Company, which acts while a call is blocked.
    if (!draw(4) && fork() == 0) state = draw(0);
    pthread_t thread;
    for (int threads = draw(3); threads > 0; threads--) pthread_create(&thread, 0, make_calls, 0);
    make_calls(0);
    _exit(0);
}

int main(int argc, char **argv) {
    state = strtoull(argv[1], 0, 10), supervisor = MUST(setsid());
    become_supervisor();
    shared = (void *)MUST(mmap((void *)0x123456789000, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    MUST(mmap(ARENA, PAGES + 8 * PAGE - ARENA, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
    MUST(munmap(PAGES, PAGE));
    sigaction(SIGCHLD, &(struct sigaction){.sa_handler = interrupt}, 0);
    // The totals are kept here, because a batch may wipe what is shared.
    uint64_t calls = 0, successes = 0;
    for (; calls < strtoull(argv[2], 0, 10); calls += shared->calls, successes += shared->successes) {
        state = draw(0), shared->calls = shared->successes = 0;
        if (MUST(fork()) == 0) state = draw(0), make_a_batch();
        usleep(200000);
        kill(-1, SIGKILL);
        while (waitpid(-1, 0, __WALL) > 0 || errno == EINTR) {}
    }
    printf("%lu calls, %lu successes\n", calls, successes);
}
