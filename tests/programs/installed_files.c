// Maps files that were there before it started, each a page that begins with "old", and changes them.
#include "io_uring.h"
#include <linux/futex.h>
#include <sys/mman.h>

#define PAGE 4096L

static char *map(const char *name, int access, int protection, int flags) {
    return (char *)MUST(mmap(0, 2 * PAGE, protection, flags, MUST(open(name, access)), 0));
}

static void change(const char *name) {
    int fd = MUST(open(name, O_WRONLY));
    MUST(pwrite(fd, "new", 3, 0)), MUST(pwrite(fd, "end", 3, PAGE));
}

static void private_views(void) {
    char *view = map("private", O_RDONLY, PROT_READ, MAP_PRIVATE);
    char *own = map("private", O_RDONLY, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    char *untouched = map("writable", O_RDWR, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    own[0] = 'O';
    IN_CHILD(change("private"), change("writable"));
    printf("%s %s, %s %s, %s\n", view, view + PAGE, own, own + PAGE, untouched);
}

static void made_writable(void) {
    char *own = map("private", O_RDWR, PROT_READ, MAP_PRIVATE);
    char *untouched = map("writable", O_RDWR, PROT_READ | PROT_EXEC, MAP_PRIVATE);
    MUST(mprotect(own, PAGE, PROT_READ | PROT_WRITE)), own[0] = 'O';
    MUST(mprotect(untouched, 2 * PAGE, PROT_READ | PROT_WRITE));
    IN_CHILD(change("private"), change("writable"));
    printf("%s %s, %s %s\n", own, own + PAGE, untouched, untouched + PAGE);
}

// A store makes a page the process's own even if it changes no byte, and a fork or a protection doesn't undo that.
static void read_only_descriptor(void) {
    volatile char *views[5];
    for (int index = 0; index < 5; index++) views[index] = map("private", O_RDONLY, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    views[1][0] = 'o', views[2][0] = 'O', views[3][0] = 'O', views[4][0] = 'O';
    MUST(mprotect((char *)views[2], PAGE, PROT_NONE)), MUST(madvise((char *)views[3], PAGE, MADV_DONTNEED));
    IN_CHILD(change("private"), printf("%s %s\n", views[0], views[1]));
    MUST(mprotect((char *)views[2], PAGE, PROT_READ)), MUST(madvise((char *)views[4], PAGE, MADV_DONTNEED));
    for (int index = 0; index < 5; index++) printf("%s ", views[index]);
    MUST(pwrite(MUST(open("private", O_WRONLY)), "two", 3, 0)), printf("%s %s\n", views[0], views[1]);

    char *cut = map("writable", O_RDONLY, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    cut[0] = 'O', MUST(truncate("writable", 0)), change("writable"), printf("%s\n", cut);
}

// The child wakes until it has found the waiter, so their order doesn't matter.
static void futex(void) {
    int *word = (int *)map("futex", O_RDONLY, PROT_READ, MAP_SHARED) + 1;
    if (!MUST(fork())) {
        usleep(10000);
        int *same = (int *)map("futex", O_RDWR, PROT_READ | PROT_WRITE, MAP_SHARED) + 1;
        for (int round = 0; round < 6000 && !syscall(SYS_futex, same, FUTEX_WAKE, 1); round++) usleep(10000);
        _exit(0);
    }
    SHOW(syscall(SYS_futex, word, FUTEX_WAIT, 0, &(struct timespec){60, 0}));
    wait(NULL);
}

static void linked_requests(void) {
    Ring ring = open_ring(8, 0);
    char *view = map("linked", O_RDONLY, PROT_READ, MAP_SHARED), text[4] = "";
    int fd = MUST(open("linked", O_WRONLY)), ends[2];
    MUST(pipe2(ends, O_NONBLOCK));
    for (long offset = 0; offset <= PAGE; offset += PAGE) {
        QUEUE(&ring, 1, WRITE, .fd = fd, .addr = (long)"new", .len = 3, .off = offset, .flags = IOSQE_IO_LINK);
        QUEUE(&ring, 2, WRITE, .fd = ends[1], .addr = (long)view + offset, .len = 3, .off = -1);
        MUST(enter(&ring, 2, 2, IORING_ENTER_GETEVENTS));
        take(&ring), take(&ring);
        printf("%ld %s\n", read(ends[0], text, 3), text);
    }
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "private")) private_views();
    if (!strcmp(arguments[1], "made_writable")) made_writable();
    if (!strcmp(arguments[1], "read_only")) read_only_descriptor();
    if (!strcmp(arguments[1], "futex")) futex();
    if (!strcmp(arguments[1], "linked")) linked_requests();
}
