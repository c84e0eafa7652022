// Calls that move bytes from one descriptor to another.
#include "guest.h"
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <sys/wait.h>

static int source, first[2], second[2];

static void drain(int fd) {
    char text[64] = "";
    SHOW(read(fd, text, sizeof text - 1));
    printf("%s\n", text);
}

static void between_files(void) {
    int target = MUST(open("target", O_RDWR | O_CREAT, 0600));
    off_t from = 2, to = 1;
    SHOW(sendfile(target, source, &from, 3));
    SHOW(lseek(source, 0, SEEK_CUR));
    SHOW(sendfile(target, source, NULL, 100));
    SHOW(sendfile(target, source, NULL, 100));
    SHOW(copy_file_range(source, &from, target, &to, 2, 0));
    SHOW(from * 10 + to);
    SHOW(copy_file_range(source, &from, target, NULL, 100, 0));
    SHOW(copy_file_range(source, NULL, target, NULL, 1, 1));
    SHOW(copy_file_range(source, &(off_t){0}, source, &(off_t){1}, 4, 0));
    SHOW(copy_file_range(source, NULL, first[1], NULL, 1, 0));
    SHOW(copy_file_range(open("/proc/self/stat", O_RDONLY), NULL, target, NULL, 1, 0));
    SHOW(copy_file_range(source, NULL, open("target", O_WRONLY | O_APPEND), NULL, 1, 0));
    SHOW(sendfile(open("target", O_WRONLY | O_APPEND), source, &(off_t){0}, 1));
    SHOW(sendfile(target, first[0], NULL, 1));
    SHOW(sendfile(first[0], source, NULL, 1));
    SHOW(splice(source, NULL, target, NULL, 1, 0));
    drain(open("target", O_RDONLY));
}

static void through_pipes(void) {
    off_t from = 4;
    SHOW(splice(first[0], NULL, second[1], NULL, 9, SPLICE_F_NONBLOCK));
    SHOW(splice(first[0], &from, second[1], NULL, 9, 0));
    SHOW(splice(source, &from, first[1], NULL, 3, 0));
    SHOW(vmsplice(first[1], &(struct iovec){"xyz", 3}, 1, 0));
    SHOW(splice(first[0], NULL, first[1], NULL, 1, 0));
    SHOW(tee(first[0], second[1], 4, 0));
    SHOW(tee(source, second[1], 4, 0));
    SHOW(splice(first[0], NULL, second[1], NULL, 2, 0));
    drain(second[0]);
    SHOW(splice(first[0], NULL, source, &from, 100, 0));
    close(first[1]);
    SHOW(splice(first[0], NULL, second[1], NULL, 9, 0));
    drain(open("source", O_RDONLY));
}

static void through_sockets(void) {
    int pair[2];
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair));
    SHOW(sendfile(pair[0], source, &(off_t){0}, 5));
    SHOW(splice(pair[1], NULL, second[1], NULL, 100, 0));
    SHOW(splice(second[0], NULL, pair[1], NULL, 100, 0));
    drain(pair[0]);

    MUST(ftruncate(source, 3 << 20));
    if (fork() == 0) {
        off_t offset = 0;
        while (sendfile(pair[0], source, &offset, 4 << 20) > 0) {}
        _exit(0);
    }
    close(pair[0]);
    static char buffer[50000];
    long total = 0, count;
    while ((count = read(pair[1], buffer, sizeof buffer)) > 0) total += count;
    SHOW(total);
}

static void giving_up(void) {
    int pair[2], empty[2], hasty[2];
    struct timeval timeout = {0, 20000};
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair)), MUST(pipe(empty)), MUST(pipe2(hasty, O_NONBLOCK));
    MUST(setsockopt(pair[0], SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof timeout));
    MUST(setsockopt(pair[0], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout));
    long sent = sendfile(pair[0], source, &(off_t){0}, 3 << 20);
    SHOW(sent > 0 && sent < 3 << 20);
    SHOW(sendfile(pair[0], source, &(off_t){0}, 1));
    SHOW(splice(pair[0], NULL, empty[1], NULL, 1, 0));
    SHOW(splice(empty[0], NULL, hasty[1], NULL, 1, 0));
    SHOW(tee(empty[0], hasty[1], 1, 0));
}

static void nothing(int signal) {}

static void long_transfers(void) {
    int copy = MUST(open("copy", O_RDWR | O_CREAT, 0600)), nowhere = MUST(open("/dev/null", O_WRONLY));
    off_t from = 1, to = 0;
    MUST(pwrite(source, "end", 3, 10 << 20));
    SHOW(copy_file_range(source, &from, copy, &to, 1 << 30, 0));
    SHOW(from), SHOW(to);
    MUST(lseek(copy, -3, SEEK_END)), drain(copy);
    MUST(lseek(source, 0, SEEK_SET));
    SHOW(sendfile(nowhere, source, NULL, 9 << 20));
    SHOW(lseek(source, 0, SEEK_CUR));

    MUST(ftruncate(source, 1L << 31));
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = nothing, .sa_flags = SA_RESTART}, NULL);
    ualarm(5000, 5000);
    long sent = sendfile(nowhere, source, &(off_t){0}, 1L << 31);
    ualarm(0, 0);
    SHOW(sent > 0 && sent < 1 << 30);
    MUST(unlink("source")), MUST(unlink("copy"));
}

// A call reads the file's position once, and stores it once.
static void positions(void) {
    int file = MUST(open("moved", O_RDWR | O_CREAT, 0600)), ends[2];
    MUST(pipe(ends));
    pid_t child = MUST(fork());
    if (child == 0) _exit(splice(ends[0], NULL, file, NULL, 10, 0));
    char path[40], state[200] = "";
    for (sprintf(path, "/proc/%d/stat", child); !strstr(state, ") S"); usleep(1000)) {
        int status = MUST(open(path, O_RDONLY));
        MUST(read(status, state, sizeof state - 1)), close(status);
    }
    MUST(lseek(file, 100, SEEK_SET)), MUST(write(ends[1], "abc", 3));
    MUST(waitpid(child, NULL, 0));
    SHOW(lseek(file, 0, SEEK_CUR)), SHOW(lseek(file, 0, SEEK_END));
    MUST(lseek(file, 0, SEEK_SET));
    SHOW(sendfile(file, file, NULL, 2)), SHOW(lseek(file, 0, SEEK_CUR));
}

static void anonymous_inodes(void) {
    int counter = MUST(eventfd(5, 0)), zeros = MUST(open("/dev/zero", O_RDONLY)), ends[2];
    MUST(pipe(ends)), MUST(write(ends[1], "\1\0\0\0\0\0\0\0", 8));
    SHOW(sendfile(counter, zeros, NULL, 16)), SHOW(sendfile(counter, zeros, NULL, 0));
    SHOW(sendfile(ends[1], counter, NULL, 8));
    SHOW(splice(ends[0], NULL, counter, NULL, 8, 0)), SHOW(splice(counter, NULL, ends[1], NULL, 8, 0));
}

// A pipe has the file's own pages until they are cut out of it, and no write adds to them.
static void lent_pages(void) {
    int file = MUST(memfd_create("file", MFD_ALLOW_SEALING)), ends[2], copies[2];
    MUST(pipe2(ends, O_NONBLOCK)), MUST(pipe(copies)), MUST(pwrite(file, "abcdef", 6, 4093));
    SHOW(splice(file, &(off_t){4093}, ends[1], NULL, 6, 0)), SHOW(tee(ends[0], copies[1], 6, 0));
    SHOW(fcntl(file, F_ADD_SEALS, F_SEAL_WRITE));
    MUST(pwrite(file, "CD", 2, 4095)), drain(copies[0]);
    MUST(ftruncate(file, 4094)), MUST(pwrite(file, "xyz", 3, 4094)), drain(ends[0]);
    MUST(fallocate(file, 0, 8192, 9)), SHOW(sendfile(ends[1], file, &(off_t){8192}, 3)), MUST(pwrite(file, "new", 3, 8192)), drain(ends[0]);
    MUST(fcntl(ends[1], F_SETPIPE_SZ, 8192));
    SHOW(sendfile(ends[1], file, &(off_t){4095}, 2)), SHOW(write(ends[1], "x", 1));
}

// The reader sees a store, until the page is replaced by another.
static void lent_memory(void) {
    int both = PROT_READ | PROT_WRITE, private = MAP_PRIVATE | MAP_ANONYMOUS, ends[2], go[2];
    char *pages = (char *)MUST(mmap(NULL, 3 << 12, both, private, -1, 0)), *text = pages + 4093;
    struct iovec range = {text, 6}, ranges[] = {{text, 1}, {text, 0}, {text + 1, 5}, {pages + 8191, 2}};
    MUST(pipe(ends)), MUST(pipe(go)), MUST(munmap(pages + 8192, 4096));
#define LEND() (memcpy(text, "abcdef", 6), MUST(vmsplice(ends[1], &range, 1, 0)))
    LEND(), memcpy(text + 2, "CD", 2), drain(ends[0]);
    LEND(), MUST(madvise(pages, 4096, MADV_DONTNEED)), memcpy(text + 2, "CD", 2), drain(ends[0]);
    LEND(), text[4] = 'E', MUST(mmap(pages + 4096, 4096, both, private | MAP_FIXED, -1, 0)), text[3] = 'D', drain(ends[0]);
    LEND(), text[0] = 'A', MUST(mprotect(pages, 8192, PROT_NONE)), drain(ends[0]), MUST(mprotect(pages, 8192, both));
    LEND();
    IN_CHILD(text[0] = 'A', getppid());
    text[1] = 'B', drain(ends[0]);
    IN_CHILD(LEND(), text[5] = 'F');
    drain(ends[0]);
    pid_t reader = MUST(fork());
    if (reader == 0) read(go[0], &(char){0}, 1), drain(ends[0]), _exit(0);
    LEND(), text[2] = 'C', MUST(write(go[1], "", 1)), MUST(waitpid(reader, NULL, 0));

    pages[8191] = '!', SHOW(vmsplice(ends[1], ranges, 4, 0)), drain(ends[0]);
    SHOW(vmsplice(ends[1], &(struct iovec){pages + 8192, 1}, 1, 0));
    MUST(fcntl(ends[1], F_SETPIPE_SZ, 8192)), SHOW(vmsplice(ends[1], ranges, 4, 0));
    SHOW(vmsplice(ends[1], ranges, 1, SPLICE_F_NONBLOCK));
}

static void lent_memory_moved_or_withheld(void) {
    int ends[2], advice[] = {MADV_DONTFORK, MADV_WIPEONFORK};
    MUST(pipe(ends));
    for (int i = 0; i < 2; i++) {
        char *text = (char *)MUST(mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
        struct iovec range = {text, 6};
        LEND(), text = (char *)MUST(mremap(text, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, text + 4096));
        text[0] = 'A', drain(ends[0]);
        range.iov_base = text, MUST(madvise(text, 4096, advice[i])), LEND();
        IN_CHILD(getppid());
        text[1] = 'B', drain(ends[0]);
    }
}

static void lent_shared_memory(void) {
    int file = MUST(memfd_create("file", 0)), ends[2];
    MUST(pipe(ends)), MUST(ftruncate(file, 8192));
    char *pages = (char *)MUST(mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0)), *text = pages + 4093;
    struct iovec range = {text, 6};
    LEND();
    IN_CHILD(text[0] = 'A');
    MUST(pwrite(file, "D", 1, 4096)), drain(ends[0]);
    LEND(), MUST(ftruncate(file, 4096)), MUST(pwrite(file, "CD", 2, 4095)), drain(ends[0]);
    MUST(ftruncate(file, 8192)), LEND(), MUST(munmap(pages, 8192)), MUST(pwrite(file, "E", 1, 4097)), close(file), drain(ends[0]);
}

int main(void) {
    source = MUST(open("source", O_RDWR | O_CREAT, 0600));
    MUST(pwrite(source, "0123456789", 10, 0));
    MUST(pipe(first)), MUST(pipe(second));
    between_files();
    through_pipes();
    through_sockets();
    giving_up();
    anonymous_inodes();
    positions();
    lent_pages();
    lent_memory();
    lent_memory_moved_or_withheld();
    lent_shared_memory();
    long_transfers();
    return 0;
}
