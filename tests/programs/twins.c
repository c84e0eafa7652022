// Makes memory that is equal on every host, and checks every byte of it. The first argument says what:
//   pages STEPS [forks]  changes a mapping and its own data in every way at random, with pauses between.
//   code                 makes the mapping executable, once it has long been at rest.
//   files                writes 2 MiB to a file, and reads them back.
//   deletes              writes 250 files of text, and deletes each.
//   burst                has 16 MiB in pipes for a moment.
// With a last argument `stay`, it says when it has long been idle, and never ends.
#include <assert.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, PAGES = 256, DATA_PAGES = 32, RW = PROT_READ | PROT_WRITE };
static char data[DATA_PAGES * PAGE] __attribute__((aligned(PAGE))) = {1}, *map, text[256 << 10];
// What each page was last filled with, or zero.
static unsigned versions[PAGES], data_versions[DATA_PAGES];

static void make(uint64_t *words, unsigned page, unsigned version) {
    uint64_t x = (page * 1000 + version) * 0x9e3779b97f4a7c15;
    for (int i = 0; i < PAGE / 8; i++) words[i] = version ? x = (x ^ x >> 29) * 6364136223846793005 + 1 : 0;
}

static void fill(char *start, unsigned *known, unsigned from, unsigned to, unsigned version) {
    for (unsigned page = from; page < to; page++) make((void *)(start + page * PAGE), page, known[page] = version);
}

static void check(void) {
    uint64_t right[PAGE / 8];
    for (unsigned page = 0; page < PAGES; page++) {
        make(right, page, versions[page]);
        assert(!memcmp(map + page * PAGE, right, PAGE));
    }
    for (unsigned page = 0; page < DATA_PAGES; page++) {
        make(right, page, data_versions[page]);
        right[0] |= !page && !data_versions[page];
        assert(!memcmp(data + page * PAGE, right, PAGE));
    }
}

static void change(unsigned step, int may_fork) {
    unsigned from = rand() % PAGES, to = from + 1 + rand() % (PAGES - from), bytes = (to - from) * PAGE;
    char *part = map + from * PAGE, *room;
    int status, ends[2];
    switch (rand() % 9) {
    case 0:
        assert(!madvise(part, bytes, MADV_DONTNEED));
        memset(versions + from, 0, (to - from) * sizeof *versions);
        break;
    case 1:
        assert((room = mmap(0, PAGES * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) != MAP_FAILED);
        assert((map = mremap(map, PAGES * PAGE, PAGES * PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, room)) == room);
        break;
    case 2:
        assert(!mprotect(part, bytes, rand() % 2 ? PROT_READ : PROT_NONE) && !sleep(5) && !mprotect(part, bytes, RW));
        break;
    case 3:
        assert(mmap(part, bytes, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == part);
        fill(map, versions, from, to, step);
        break;
    case 4:
        if (may_fork && !fork()) {
            assert(!madvise(part, bytes, MADV_DONTNEED));
            memset(versions + from, 0, (to - from) * sizeof *versions);
            fill(map, versions, 0, from, step), sleep(5), check(), _exit(0);
        }
        assert(!may_fork || (wait(&status) > 0 && !status));
        break;
    case 5:
        make((void *)text, from, versions[from] = step);
        assert(!pipe(ends) && write(ends[1], text, PAGE) == PAGE && read(ends[0], part, PAGE) == PAGE);
        close(ends[0]), close(ends[1]);
        break;
    case 6:
        assert(!madvise(data, sizeof data, MADV_DONTNEED));
        memset(data_versions, 0, sizeof data_versions);
        break;
    case 7:
        fill(data, data_versions, 0, DATA_PAGES, step);
        break;
    default:
        fill(map, versions, from, to, step);
    }
}

static void pages(unsigned steps, int may_fork) {
    map = mmap(0, PAGES * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    fill(map, versions, 0, PAGES, 1), fill(data, data_versions, 0, DATA_PAGES, 1);
    // A process earns a look at its pages by working.
    for (int round = 0; round < 40; round++) check(), getppid();
    for (int second = 0; second < 10; second++) sleep(1);
    for (unsigned step = 2; step < steps; step++) check(), change(step, may_fork), sleep(1);
    check();
}

static void files(void) {
    uint64_t right[PAGE / 8], found[PAGE / 8];
    int file = open("/var/tmp/equal", O_RDWR | O_CREAT, 0600);
    for (unsigned page = 0; page < 512; page++) make(right, page, 1), assert(write(file, right, PAGE) == PAGE);
    for (int second = 0; second < 30; second++) sleep(1);
    for (unsigned page = 0; page < 512; page++) {
        make(right, page, 1);
        assert(pread(file, found, PAGE, page * PAGE) == PAGE && !memcmp(found, right, PAGE));
    }
}

static void deletes(void) {
    for (unsigned i = 0; i < sizeof text; i++) text[i] = i % 64 == 63 ? '\n' : 'a' + i % 23;
    for (int i = 0; i < 250; i++, sleep(2)) {
        int file = open("/var/tmp/text", O_WRONLY | O_CREAT, 0600);
        assert(write(file, text, sizeof text) == sizeof text && !close(file) && !unlink("/var/tmp/text"));
    }
}

static void burst(void) {
    int ends[256][2];
    memset(text, 0xff, sizeof text);
    for (int i = 0; i < 256; i++) assert(!pipe(ends[i]) && write(ends[i][1], text, 64 << 10) == 64 << 10);
    for (int i = 0; i < 256; i++) close(ends[i][0]), close(ends[i][1]);
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "pages")) pages(atoi(argv[2]), argc > 3 && !strcmp(argv[3], "forks"));
    if (!strcmp(argv[1], "code")) pages(0, 0), assert(!mprotect(map, PAGES * PAGE, PROT_READ | PROT_EXEC));
    if (!strcmp(argv[1], "files")) files();
    if (!strcmp(argv[1], "deletes")) deletes();
    if (!strcmp(argv[1], "burst")) burst();
    if (strcmp(argv[argc - 1], "stay")) return 0;
    for (int second = 0;; second++, sleep(1))
        if (second == 20) puts("idle"), fflush(stdout);
}
