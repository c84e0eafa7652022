// A stack grows down to the page that the program or a call touches, and no further than its limit.
#include "io_uring.h"
#include "task.h"
#include <linux/futex.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/utsname.h>

// Returns an address some pages below a new stack, which has room to grow.
static char *below_a_stack(void) {
    size_t room = 16 << 20;
    char *start = mmap(0, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *top = start + room - 4096;
    MUST(munmap(start + 4096, room - 8192));
    MUST(mmap(top, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_GROWSDOWN, -1, 0) == top ? 0 : -1);
    return top - 3 * 4096;
}

static int is_mapped(volatile char *page) { return mincore((char *)page, 4096, &(unsigned char){0}) == 0; }
static void limit_stack(long bytes) {
    struct rlimit limit;
    getrlimit(RLIMIT_STACK, &limit), limit.rlim_cur = bytes, MUST(setrlimit(RLIMIT_STACK, &limit));
}

#define GROWS(...) ({ char *at = below_a_stack(); TRY(__VA_ARGS__), printf("%d %d\n", is_mapped(at), is_mapped(at - 4096)); })

static void any_pointer(void) {
    int ends[2];
    Ring ring = open_ring(4, 0);
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends)), MUST(write(ends[1], "abcd", 4));
    GROWS(*(volatile char *)at = 1), GROWS(uname((void *)at)), GROWS(nanosleep((void *)at, 0)), GROWS(access(at, F_OK));
    GROWS(recvmsg(ends[0], &(struct msghdr){.msg_iov = &(struct iovec){at, 2}, .msg_iovlen = 1}, 0));
    GROWS(DO(&ring, READ, .fd = ends[0], .addr = AT(at), .len = 2));
    GROWS(recv(ends[0], at, 1, MSG_DONTWAIT));
}

// A call that looks up pages takes no fault, and so grows no stack.
static void pinned_pages(void) {
    int ends[2], word = 0, direct = open("file", O_RDWR | O_CREAT | O_DIRECT, 0600);
    struct iovec own = {&word, 4};
    MUST(pipe(ends));
    GROWS(syscall(SYS_futex, at, FUTEX_WAKE, 1)), GROWS(syscall(SYS_futex, at, FUTEX_WAIT_PRIVATE, 1, 0));
    GROWS(syscall(SYS_futex, at, FUTEX_LOCK_PI_PRIVATE, 0, 0));
    GROWS(syscall(SYS_futex, &word, FUTEX_WAKE_OP_PRIVATE, 1, 1, at, 0));
    GROWS(vmsplice(ends[1], &(struct iovec){at, 4}, 1, 0));
    GROWS(process_vm_readv(getpid(), &own, 1, &(struct iovec){at, 4}, 1, 0));
    GROWS(process_vm_readv(getpid(), &(struct iovec){at, 4}, 1, &own, 1, 0));
    GROWS(process_vm_writev(getpid(), &own, 1, &(struct iovec){at, 4}, 1, 0));
    GROWS(write(open("/dev/null", O_WRONLY), at, 4));
    GROWS(pwrite(direct, at, 4096, 0));
}

// Nothing is put right below a stack, unless it must be there.
static void gap(void) {
    char *at = below_a_stack(), *frame = __builtin_frame_address(0);
    SHOW(mmap(at, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == at);
    IN_CHILD(mmap(frame - (512 << 10), 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *(volatile char *)(frame - (2 << 20)) = 1);
    at = mmap(0, 64 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_GROWSDOWN, -1, 0);
    SHOW((char *)mmap(0, 64 << 20, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + (64 << 20) == at);
    GROWS(mprotect(at, 4 << 12, PROT_READ | PROT_GROWSDOWN));
}

// A stack is no data, but it may be locked.
static void other_limits(void) {
    IN_CHILD(char *at = below_a_stack(); setrlimit(RLIMIT_DATA, &(struct rlimit){4096, 4096}), *(volatile char *)at = 1);
    IN_CHILD(MUST(setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){8192, 8192})), setuid(65534);
             GROWS((MUST(mlock(at + (3 << 12), 4096)), uname((void *)at))));
}

// Only a neighbour that can be touched keeps a stack at a distance.
static void neighbours(void) {
    for (int access = PROT_NONE; access <= PROT_READ; access++) {
        char *room = mmap(0, 5 << 12, access, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        munmap(room + 4096, 4 << 12);
        mmap(room + (4 << 12), 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_GROWSDOWN, -1, 0);
        IN_CHILD(((volatile char *)room)[4096] = 1);
        TRY(uname((void *)room + 4096));
    }
}

static void ignore(int signal, siginfo_t *info, void *context) {}

// At each depth a call, and then a signal's frame, is the first to touch a page.
static int descend(int depth) {
    volatile char frame[9000];
    frame[sizeof frame - 1] = 1;
    MUST(uname((void *)frame)), raise(SIGUSR1);
    return depth ? descend(depth - 1) + frame[sizeof frame - 1] : 0;
}

static void limits(void) {
    volatile char *top = __builtin_frame_address(0);
    limit_stack(8 << 20), handle(SIGUSR1, ignore, 0);
    IN_CHILD(limit_stack(1 << 20), top[-(1 << 19)] = 1, TRY(uname((void *)top - (4 << 20))), top[-(4 << 20)] = 1);
    IN_CHILD(top[-(4 << 20)] = 7, limit_stack(1 << 20), SHOW(top[-(4 << 20)]), top[-(5 << 20)] = 1);
    IN_CHILD(top[-(4 << 20)] = 0, limit_stack(1 << 20), SHOW(top[-(4 << 20)]), top[-(5 << 20)] = 1);
    IN_CHILD(limit_stack(1 << 16), execle("/proc/self/exe", "guest", "30000", NULL, (char *[]){NULL}));
    IN_CHILD(limit_stack(1 << 16), execle("/proc/self/exe", "guest", "90000", NULL, (char *[]){NULL}));
    IN_CHILD(limit_stack(1 << 18), limit_stack(8 << 20), SHOW(descend(200)));
    IN_CHILD(if (fork() == 0) prlimit(getppid(), RLIMIT_STACK, &(struct rlimit){1 << 20, 1 << 20}, 0), _exit(0); wait(0), top[-(4 << 20)] = 1);
}

static void ids_of_a_child(void) {
    int *in_parent = (int *)below_a_stack(), *in_child = (int *)below_a_stack(), status;
    long child = syscall(SYS_clone, CLONE_PARENT_SETTID | CLONE_CHILD_SETTID | SIGCHLD, 0, in_parent, in_child, 0);
    if (child == 0) _exit(*in_child == getpid());
    wait(&status), SHOW(WEXITSTATUS(status)), SHOW(*in_parent == child);
}

int main(int count, char **arguments) {
    if (count > 1) return ((volatile char *)&count)[-atoi(arguments[1])] = 0;
    setrlimit(RLIMIT_CORE, &(struct rlimit){0}), any_pointer(), neighbours(), limits(), ids_of_a_child();
    pinned_pages(), gap(), other_limits();
    int ends[2];
    MUST(pipe(ends));
    SHOW(write(ends[1], "first second", 12));
    char *buffer = below_a_stack();
    SHOW(read(ends[0], buffer, 6));
    printf("%s\n", buffer);
    buffer = below_a_stack();
    SHOW(readv(ends[0], &(struct iovec){buffer, 6}, 1));
    printf("%s\n", buffer);
    SHOW(write(ends[1], below_a_stack(), 5));
}
