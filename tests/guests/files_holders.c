// What keeps a file in use besides its descriptors, and what the end of a descriptor ends.
#include "files.h"
#include "task.h"
#include <sys/inotify.h>

static char text[1 << 16];

static void copy_program(const char *name, long bytes) {
    int from = MUST(open("/proc/self/exe", O_RDONLY)), to = MUST(open(name, O_WRONLY | O_CREAT, 0755));
    for (long got; bytes > 0 && (got = read(from, text, bytes < 4096 ? bytes : 4096)) > 0; bytes -= got) MUST(write(to, text, got));
    close(from), close(to);
}

static void deletions(void) {
    int watcher = inotify_init1(IN_NONBLOCK);
    mkdir("folder", 0777), inotify_add_watch(watcher, "folder", IN_DELETE_SELF);
    MUST(chdir("folder")), MUST(rmdir("../folder")), SHOW(read(watcher, text, 256));
    MUST(chdir("..")), SHOW(read(watcher, text, 256));
    put("mapped", "text");
    int fd = open("mapped", O_RDONLY);
    char *page = mmap(0, 4096, PROT_READ, MAP_SHARED, fd, 0);
    close(fd), inotify_add_watch(watcher, "mapped", IN_DELETE_SELF), unlink("mapped"), SHOW(read(watcher, text, 256));
    munmap(page, 4096), SHOW(read(watcher, text, 256));
}

static void notices(void) {
    sigset_t set;
    int fd = open(".", O_RDONLY);
    mask(SIG_BLOCK, SIGIO), fcntl(fd, F_NOTIFY, DN_CREATE);
    close(dup(fd)), put("new", ""), sigpending(&set), SHOW(sigismember(&set, SIGIO));
}

static void leases(void) {
    sigset_t set = only(SIGIO);
    int status;
    copy_program("leased", 1 << 30), mask(SIG_BLOCK, SIGIO);
    int fd = open("leased", O_RDONLY | O_CLOEXEC);
    MUST(fcntl(fd, F_SETLEASE, F_WRLCK));
    if (!fork()) execl("./leased", "leased", "only exit", NULL), _exit(1);
    SHOW(sigtimedwait(&set, 0, &(struct timespec){40})), SHOW(fcntl(fd, F_GETLEASE));
    fcntl(fd, F_SETLEASE, F_UNLCK), wait(&status), SHOW(status);
}

static void cut_short(void) {
    int status;
    copy_program("short", 5000);
    if (!fork()) execl("./short", "short", "only exit", NULL), _exit(1);
    wait(&status), SHOW(WIFSIGNALED(status));
}

// It gives the copy a call that would be patched.
__attribute__((used, naked)) static void call(void) { __asm__("mov $39, %eax; syscall; ret"); }

static void stores_into_code(void) {
    extern char __executable_start[];
    copy_program("code", 1 << 30);
    int fd = open("code", O_RDWR);
    long bytes = status_of(fd).st_size, place = (char *)call - __executable_start;
    char *data = mmap(0, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    char *code = mmap(0, bytes, PROT_READ | PROT_EXEC, MAP_PRIVATE, fd, 0);
    memcpy(data + place, "\xb8\x07\0\0\0\xc3", 6);
    SHOW(((int (*)(void))(code + place))() == 7);
}

static void size_limit(void) {
    int from = open("from", O_RDWR | O_CREAT, 0600), to = open("to", O_RDWR | O_CREAT, 0600);
    MUST(ftruncate(from, 200000)), setrlimit(RLIMIT_FSIZE, &(struct rlimit){65536, 65536});
    SHOW(copy_file_range(from, 0, to, 0, 200000, 0));
    SHOW(copy_file_range(from, 0, to, 0, 200000, 0));
}

static void running(void) { copy_program("running", 1 << 30), execl("./running", "running", "write", "to yourself", NULL); }

int main(int count, char **arguments) {
    if (count > 2) MUST(chmod("running", 0600)), TRY(open("running", O_WRONLY)), TRY(truncate("running", 4));
    if (count > 2) TRY(close(open("running", O_ACCMODE))), TRY(open("running", O_ACCMODE | O_TRUNC));
    if (count > 1) return 0;
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
    void (*parts[])(void) = {deletions, notices, leases, cut_short, stores_into_code, size_limit, running};
    for (size_t part = 0; part < sizeof parts / sizeof *parts; part++) IN_CHILD(parts[part]());
}
