// Leaves pages alone until they may be parked, and then does to them what could go wrong. It knows what each
// page must hold, and aborts if one doesn't. The first argument names the part, and the second is its size.
#include "guest.h"
#include <assert.h>
#include <setjmp.h>
#include <sys/mman.h>

enum { PAGE = 4096, WORDS = PAGE / 8, MIB_PAGES = 256, RW = PROT_READ | PROT_WRITE };
typedef unsigned long word;
typedef word page[WORDS];

static word draw(word below) {
    static word state = 1;
    state = state * 6364136223846793005ul + 1442695040888963407ul;
    return (state >> 24) % below;
}

// A page's tag says what it holds: zeros for 0, noise for an odd one, and else what compresses well.
static word word_of(word tag, word index) {
    word mixed = (tag * WORDS + index) * 0x9e3779b97f4a7c15ul;
    return tag % 2 ? (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9ul : tag;
}

static void fill(word *at, word tag) {
    for (int i = 0; i < WORDS; i++) at[i] = word_of(tag, i);
}

static void check(word *at, word tag) {
    for (int i = 0; i < WORDS; i++) assert(at[i] == word_of(tag, i));
}

// It makes a call now and then, so that it never seems to spin.
static page *table(long pages, word first_tag) {
    page *start = (page *)MUST(mmap(0, pages * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    for (long i = 0; i < pages; i++) fill(start[i], first_tag + 2 * i), i % 64 || usleep(100);
    return start;
}

static void check_table(page *start, long pages, word first_tag, long stride) {
    for (long i = 0; i < pages; i += stride) check(start[i], first_tag + 2 * i), i % 64 || usleep(100);
}

static void wait_for_child(void) {
    int status;
    MUST(wait(&status));
    assert(status == 0);
}

static sigjmp_buf at_fault;
static void on_fault(int signal) { siglongjmp(at_fault, signal); }

static int faults(volatile word *at, int stores) {
    if (sigsetjmp(at_fault, 1)) return 1;
    word value = *at;
    if (stores) *at = value;
    return 0;
}

// Changes two regions at random: one of zeros, and a private view of a file.
static void change_at_random(long steps, int forks) {
    enum { PAGES = 192, FILE_TAG = 7 };
    static struct region { page *start; word tags[PAGES], backing[PAGES]; int protections[PAGES]; } regions[2];
    static page buffer;
    int file = MUST(open(".", O_TMPFILE | O_RDWR, 0600)), scratch = MUST(open(".", O_TMPFILE | O_RDWR, 0600));
    fill(buffer, FILE_TAG);
    for (int i = 0; i < PAGES; i++) {
        MUST(write(file, buffer, PAGE));
        regions[0].protections[i] = regions[1].protections[i] = RW;
        regions[1].tags[i] = regions[1].backing[i] = FILE_TAG;
    }
    regions[0].start = (page *)MUST(mmap(0, PAGES * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    regions[1].start = (page *)MUST(mmap(0, PAGES * PAGE, RW, MAP_PRIVATE, file, 0));
    signal(SIGSEGV, on_fault);
    for (long step = 0, last_step = -1; step < steps || last_step >= 0; step++) {
        if (step == last_step) _exit(0);
        struct region *region = &regions[draw(2)];
        int first = draw(PAGES), count = 1 + draw(PAGES - first < 24 ? PAGES - first : 24), kind = draw(64);
        int protection = (int[]){PROT_NONE, PROT_READ, RW, RW, RW}[draw(5)];
        page *at = region->start + first;
        if (kind < 12) MUST(mprotect(at, count * PAGE, protection));
        else if (kind < 16) MUST(madvise(at, count * PAGE, MADV_DONTNEED));
        else if (kind == 16 && region == regions) MUST(mmap(at, count * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0));
        else if (kind == 17 && !draw(8)) {
            page *to = (page *)MUST(mmap(0, PAGES * PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
            for (int i = 0; i < PAGES; i++) MUST(mremap(region->start[i], PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, to[i]));
            region->start = to;
        } else if (kind == 18 && forks && last_step < 0 && !draw(4)) {
            if (MUST(fork())) wait_for_child(), draw(1);
            else last_step = step + 200;
        }
        for (int i = first; i < first + count; i++) {
            word *words = region->start[i], *tag = &region->tags[i];
            int *allowed = &region->protections[i];
            if (kind < 12) *allowed = protection;
            else if (kind < 16) *tag = region->backing[i];
            else if (kind == 16 && region == regions) *tag = 0, *allowed = RW;
            else if (kind < 22) assert(faults(words, 0) == !*allowed && faults(words, 1) == (*allowed != RW));
            else if (kind < 28) {
                assert((pwrite(scratch, words, PAGE, 0) == PAGE) == !!*allowed);
                if (*allowed) MUST(pread(scratch, buffer, PAGE, 0)), check(buffer, *tag);
            } else if (kind < 32 && *allowed == RW) MUST(pread(file, words, PAGE, 0)), *tag = FILE_TAG;
            else if (kind < 48 && *allowed == RW) fill(words, *tag = draw(300));
            else if (*allowed) check(words, *tag);
        }
    }
}

// Leaves the pages in pipes. Another process reads them back, and writes them to a file from the kernel's heap.
static void fill_pipes(long mib) {
    int ends[mib][2], scratch = MUST(open(".", O_TMPFILE | O_RDWR, 0600));
    static page buffer;
    for (long i = 0; i < mib; i++) MUST(pipe(ends[i])), MUST(fcntl(ends[i][1], F_SETPIPE_SZ, 1 << 20));
    int is_writer = !MUST(fork());
    if (!is_writer) sleep(100);
    for (long i = 0; i < mib * MIB_PAGES; i++) {
        int *end = ends[i / MIB_PAGES];
        if (is_writer) fill(buffer, i), MUST(write(end[1], buffer, PAGE));
        else MUST(splice(end[0], 0, scratch, &(loff_t){0}, PAGE, 0)), MUST(pread(scratch, buffer, PAGE, 0)), check(buffer, i);
    }
    if (!is_writer) wait_for_child();
}

int main(int argc, char **argv) {
    const char *part = argv[1];
    long size = atol(argv[2]), pages = size * MIB_PAGES;
    if (!strcmp(part, "random") || !strcmp(part, "forks")) change_at_random(size, !strcmp(part, "forks"));
    if (!strcmp(part, "pipes")) fill_pipes(size);
    if (!strcmp(part, "table")) {
        page *start = table(pages, 1);
        sleep(300);
        check_table(start, pages, 1, 1);
    } else if (!strcmp(part, "heirs")) {
        // Each process leaves the table to a child, and exits. The child then fills the store with other pages.
        page *start = table(pages, 1);
        int ends[2];
        MUST(pipe(ends));
        if (MUST(fork())) return munmap(start, pages * PAGE), close(ends[1]), read(ends[0], &size, 1) != 1;
        for (long round = 1; round <= 3; round++) {
            if (MUST(fork())) return 0;
            MUST(munmap(table(pages, round << 32 | 1), pages * PAGE));
        }
        check_table(start, pages, 1, 1);
        MUST(write(ends[1], "", 1));
    } else if (!strcmp(part, "ancestors")) {
        // Each process adds a table and forks at once, so nearly all pages are shared before they can be parked.
        page *starts[24];
        long count = 0;
        for (; count < 24; count++) {
            starts[count] = table(pages, count << 32 | 1);
            if (MUST(fork())) return wait_for_child(), 0;
        }
        while (count--) check_table(starts[count], pages, count << 32 | 1, 1);
    } else if (!strcmp(part, "comb")) {
        page *start = table(pages, 2);
        check_table(start, pages, 2, 2);
    } else if (!strcmp(part, "children")) {
        for (long child = 0; child < 16; child++) {
            if (!MUST(fork())) table(pages, child << 32 | 1), _exit(0);
            wait_for_child();
        }
    } else if (!strcmp(part, "endless")) {
        for (long round = 0;; round++) table(pages, round << 32 | 1);
    }
}
