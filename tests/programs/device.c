// Does one thing, chosen by its argument, in which the page cache and the device differ. The disk fails
// from 0.5 s to 1.5 s.
#include "files.h"
#include "io_uring.h"
#include <linux/aio_abi.h>
#include <sys/mman.h>

#define PAGE 4096L
#define MAP(fd, pages) ((char *)MUST(mmap(0, (pages) * PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0)))

static char bytes[4 * PAGE] __attribute__((aligned(PAGE)));

static void say(long result) { printf(" %s", result < 0 ? strerrorname_np(errno) : "ok"); }

static int create(const char *name, int flags) { return MUST(open(name, O_RDWR | O_CREAT | flags, 0600)); }

static long fill(int fd, long page, char letter) { return pwrite(fd, memset(bytes, letter, PAGE), PAGE, page * PAGE); }

// Prints the first byte of each of four pages.
static void show_pages(int fd) {
    MUST(pread(fd, bytes, sizeof bytes, 0));
    printf(" %c%c%c%c", bytes[0], bytes[PAGE], bytes[2 * PAGE], bytes[3 * PAGE]);
}

// `zeros` and `other` came with the host, and are 64 pages of zeros.
static void overwrite(void) {
    int zeros = create("zeros", 0), other = create("other", 0), mapped = create("mapped", 0);
    MUST(fill(zeros, 0, 'a')), MUST(ftruncate(mapped, 2 * PAGE));
    *MAP(mapped, 2) = 'a';
    sleep(1);
    say(fill(zeros, 40, 'b')), say(fill(other, 40, 'b')), say(fill(mapped, 0, 'b'));
    say(fill(zeros, 64, 'b')), say(fill(mapped, 1, 'b'));
}

// Stores are used, since a write by a call may be written back before the sync can fail.
static void ask_the_device(void) {
    int fd = create("data", 0), direct = create("data", O_DIRECT);
    for (int page = 0; page < 4; page++) MUST(fill(fd, page, 'a'));
    sync(), sleep(1);
    char *map = memset(MAP(fd, 4), 'b', 4 * PAGE);
    say(fsync(fd)), sleep(1);
    MUST(munmap(map, 3 * PAGE));
    show_pages(direct), show_pages(fd);
    posix_fadvise(fd, 0, PAGE + 1, POSIX_FADV_DONTNEED), show_pages(fd);
    MUST(pwrite(direct, memset(bytes, 'c', 512), 512, PAGE + 512)), show_pages(fd);
    put("/proc/sys/vm/drop_caches", "3\n"), show_pages(fd);
    map[3 * PAGE] = 'b', show_pages(direct);
}

static void sync_the_volume(void) {
    int fd = create("data", 0), folder = MUST(open(".", O_RDONLY));
    MUST(fill(fd, 0, 'a')), sleep(1);
    say(syncfs(folder)), say(fsync(create("data", 0))), sleep(1);
    say(syncfs(create("data", 0))), say(syncfs(create("data", 0)));
    say(syncfs(fd)), say(syncfs(fd)), say(syncfs(folder));
}

// Only `syncfs` has told of the loss, and not on the file's behalf.
static void open_after_the_loss(void) {
    int fd = create("data", 0), ranged = create("data", 0);
    MUST(fill(fd, 0, 'a')), sleep(1);
    say(syncfs(fd)), sleep(1);
    say(fsync(create("data", 0))), say(fsync(create("data", 0)));
    say(sync_file_range(ranged, 0, 0, SYNC_FILE_RANGE_WRITE));
    say(sync_file_range(ranged, 0, 0, SYNC_FILE_RANGE_WAIT_AFTER)), say(fsync(ranged));
}

// Every other page is stored into again, with the bytes that it has, and only those are saved.
static void store_into_some(long pages) {
    int fd = create("data", 0), direct = create("data", O_DIRECT), saved[2] = {};
    MUST(ftruncate(fd, pages * PAGE));
    char *map = memset(MAP(fd, pages), 'a', pages * PAGE);
    sync(), sleep(1), memset(map, 'b', pages * PAGE), say(fsync(fd)), sleep(1);
    for (long page = 0; page < pages; page += 2) ((volatile char *)map)[page * PAGE] = 'b';
    say(fsync(fd));
    for (long page = 0; page < pages; page++) MUST(pread(direct, bytes, PAGE, page * PAGE)), saved[page % 2] += *bytes == 'b';
    printf(" %d %d", saved[0], saved[1]);
}

// Runs a `rdrand` that is written into the page that a sync loses, or later into the page before it.
static void run_beside_loss(int is_in_lost_page) {
    int fd = create("data", 0);
    MUST(ftruncate(fd, 2 * PAGE));
    char *code = (char *)MUST(mmap(0, 2 * PAGE, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_SHARED, fd, 0));
    static const char RDRAND[] = "\x48\x0f\xc7\xf0\xc3";
    memset(code, 0xc3, 2 * PAGE), sync(), ((void (*)(void))code)();
    sleep(1), strcpy(code + PAGE, RDRAND), say(fsync(fd));
    if (!is_in_lost_page) memset(code + PAGE, 0, PAGE), strcpy(code, RDRAND);
    printf(" %lx", ((long (*)(void))code + is_in_lost_page * PAGE)());
}

static void write_by_call(int fd) { MUST(pwrite(fd, bytes, sizeof bytes, 0)); }

static void write_by_aio(int fd) {
    static aio_context_t context;
    if (!context) MUST(syscall(SYS_io_setup, 1, &context));
    struct iocb request = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = fd, .aio_buf = (long)bytes, .aio_nbytes = sizeof bytes};
    MUST(syscall(SYS_io_submit, context, 1, &(struct iocb *){&request}));
    MUST(syscall(SYS_io_getevents, context, 1, 1, &(struct io_event){}, 0));
}

static void write_by_ring(int fd) {
    static Ring ring;
    if (!ring.fd) ring = open_ring(1, 0);
    QUEUE(&ring, 1, WRITE, .fd = fd, .addr = (long)bytes, .len = sizeof bytes);
    MUST(submit(&ring)), take(&ring);
}

// Overwrites four pages for ever. After a cut they must be whole, and no older than the last that it told of.
static void overwrite_in_place(int flags, void (*overwrite)(int)) {
    int fd = create("data", flags), version = 0;
    if (read(fd, bytes, sizeof bytes) == sizeof bytes) {
        version = *bytes;
        printf(memcmp(bytes, bytes + 1, sizeof bytes - 1) ? "torn\n" : "found %d\n", version);
    } else MUST(write(fd, bytes, sizeof bytes)), sync();
    for (;; usleep(100000)) {
        version = version % 100 + 1;
        memset(bytes, version, sizeof bytes), overwrite(fd);
        printf("wrote %d\n", version);
    }
}

int main(int count, char **arguments) {
    const char *how = arguments[1];
    if (!strcmp(how, "overwrite")) overwrite();
    if (!strcmp(how, "ask")) ask_the_device();
    if (!strcmp(how, "syncfs")) sync_the_volume();
    if (!strcmp(how, "unseen")) open_after_the_loss();
    if (!strcmp(how, "store")) store_into_some(atol(arguments[2]));
    if (!strcmp(how, "code")) run_beside_loss(atoi(arguments[2]));
    if (!strcmp(how, "direct")) overwrite_in_place(O_DIRECT, write_by_call);
    if (!strcmp(how, "dsync")) overwrite_in_place(O_DSYNC, write_by_call);
    if (!strcmp(how, "aio")) overwrite_in_place(O_DIRECT, write_by_aio);
    if (!strcmp(how, "ring")) overwrite_in_place(O_DSYNC, write_by_ring);
}
