// Wants something of memory or of its output that a conformance guest can't, named by its argument.
#include "guest.h"
#include <sys/mman.h>
#include <sys/random.h>
#include <sys/socket.h>

// Leaves 256 MiB with the kernel, in what `kind` names. The child that wrote them is gone, so no
// process has those pages. Then it stays for ever, and keeps pipes and sockets in use.
static void hoard(const char *kind) {
    static char bytes[1 << 20];
    int ends[256][2], most = sizeof bytes;
    for (int i = 0; i < 256; i++) {
        if (!strcmp(kind, "files")) ends[i][1] = MUST(open("/dev/shm", O_TMPFILE | O_RDWR, 0600));
        if (!strcmp(kind, "disk-files")) ends[i][1] = MUST(open(".", O_TMPFILE | O_RDWR, 0600));
        if (!strcmp(kind, "pipes")) MUST(pipe(ends[i])), MUST(fcntl(ends[i][1], F_SETPIPE_SZ, most));
        if (!strcmp(kind, "sockets")) MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, ends[i]));
        setsockopt(ends[i][1], SOL_SOCKET, SO_SNDBUFFORCE, &most, sizeof most);
        // Equal pages would be spilled only once.
        if (!strcmp(kind, "disk-files")) MUST(getrandom(bytes, sizeof bytes, 0));
        IN_CHILD(MUST(write(ends[i][1], bytes, sizeof bytes)));
    }
    for (int i = 0;; i = (i + 1) % 256, usleep(10000)) {
        if (!strstr(kind, "files")) MUST(write(ends[i][1], bytes, MUST(read(ends[i][0], bytes, sizeof bytes))));
    }
}

int main(int argc, char **argv) {
    const char *kind = argv[1];
    if (!strcmp(kind, "memory")) {
        for (char *block; (block = malloc(64 << 20));) *(volatile char *)block = 1;
    } else if (!strcmp(kind, "herd")) {
        // 32 processes write to one block, and so have 512 MiB. They go on using all of it, for ever.
        char *block = malloc(16 << 20);
        for (int round = 0; round < 5; round++) MUST(fork());
        for (;; usleep(100000)) {
            for (int at = 0; at < 16 << 20; at += 4096) ((volatile char *)block)[at]++;
        }
    } else if (!strcmp(kind, "hoard")) {
        hoard(argv[2]);
    } else if (!strcmp(kind, "output")) {
        static char lines[1 << 20];
        for (;;) MUST(write(1, lines, sizeof lines));
    } else if (!strcmp(kind, "shim")) {
        char *shim = (char *)0x6f0000000000;
        TRY(mmap(shim, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
        SHOW(mmap(shim, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == shim);
        SHOW(mprotect(shim, 4096, PROT_NONE));
        SHOW(madvise(shim, 4096, MADV_DONTNEED));
        TRY(mremap(shim, 4096, 8192, MREMAP_MAYMOVE));
        SHOW(munmap(shim - 4096, 1L << 40));
        SHOW(write(1, shim, 1));
    } else if (!strcmp(kind, "sparse")) {
        int fd = MUST(open("sparse", O_RDWR | O_CREAT, 0600));
        MUST(ftruncate(fd, 60L << 30));
        char *view = (char *)MUST(mmap(0, 60L << 30, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0));
        view[200000] = view[(1 << 20) - 1] = view[1 << 20] = view[3 << 20] = 1;
    } else if (!strcmp(kind, "view")) {
        char *view = mmap(0, 8192, PROT_READ, MAP_SHARED, MUST(open("/scenario/given", O_RDONLY)), 0);
        printf("%s, ", view);
        IN_CHILD(MUST(pwrite(open("/scenario/given", O_WRONLY), "new", 3, 0)), truncate("/scenario/given", 8192));
        printf("%s, %d\n", view, view[4096]);
    }
}
