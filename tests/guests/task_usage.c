// What a process says of its resident memory, faults, context switches and I/O.
#include "task.h"

#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>

#define MIB (1L << 20)

static char text[8192];

static long figure(const char *path, const char *name) {
    int file = MUST(open(path, O_RDONLY));
    text[MUST(read(file, text, sizeof text - 1))] = 0;
    close(file);
    return atol(strstr(text, name) + strlen(name));
}

static long own(const char *name) { return figure("/proc/self/status", name); }

// To the nearest 16 MiB.
static long rounded(long kibibytes) { return (kibibytes + 8192) / 16384 * 16; }

static struct rusage used(int who) {
    struct rusage usage;
    MUST(getrusage(who, &usage));
    return usage;
}

static char *map(long bytes, int sharing) {
    char *pages = (char *)MUST(mmap(0, bytes, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0));
    madvise(pages, bytes, MADV_NOHUGEPAGE);
    return pages;
}

static void touch(char *pages, long bytes, long step) {
    for (long at = 0; at < bytes; at += step) pages[at + at / 4096 % 4096] = 1;
}

static void resident(int sharing) {
    char *pages = map(128 * MIB, sharing);
    long faults = used(RUSAGE_SELF).ru_minflt;
    SHOW(rounded(own("VmRSS:"))), SHOW(rounded(own("VmHWM:"))), SHOW(rounded(used(RUSAGE_SELF).ru_maxrss));
    touch(pages + 32 * MIB, 64 * MIB, 8192);
    SHOW(rounded(own("VmRSS:"))), SHOW(rounded(figure("/proc/self/smaps_rollup", "Rss:")));
    SHOW(rounded((used(RUSAGE_SELF).ru_minflt - faults) * 4));
    unsigned char answers[3];
    MUST(mincore(pages + 32 * MIB - 4096, 3 * 4096, answers));
    printf("mincore: %d %d %d\n", answers[0], answers[1], answers[2]);
    // A page stays resident when it is cleared.
    for (long at = 32 * MIB; at < 96 * MIB; at += 8192) memset(pages + at, 0, 4096);
    SHOW(rounded(own("VmRSS:")));
    MUST(madvise(pages + 32 * MIB, 32 * MIB, sharing == MAP_SHARED ? MADV_REMOVE : MADV_DONTNEED));
    SHOW(rounded(own("VmRSS:")));
    MUST(munmap(pages + 64 * MIB, 32 * MIB));
    SHOW(rounded(own("VmRSS:"))), SHOW(rounded(own("VmHWM:"))), SHOW(rounded(used(RUSAGE_SELF).ru_maxrss));
}

static int pages_in_core(char *pages) {
    unsigned char answers[4];
    MUST(mincore(pages, 4 * 4096, answers));
    return answers[0] + answers[1] + answers[2] + answers[3];
}

// A call brings these pages in, and they hold only zeros.
static void brought_in(int sharing) {
    SHOW(pages_in_core(map(32 * MIB, sharing | MAP_POPULATE))), SHOW(rounded(own("VmRSS:")));
    SHOW(pages_in_core(map(4 * 4096, sharing | MAP_LOCKED)));
    char *pages = map(4 * 4096, sharing);
    MUST(mlock2(pages, 4096, MLOCK_ONFAULT)), SHOW(pages_in_core(pages));
    MUST(mlock(pages + 4096, 4096)), SHOW(pages_in_core(pages));
    MUST(madvise(pages + 2 * 4096, 2 * 4096, MADV_POPULATE_WRITE)), SHOW(pages_in_core(pages));
}

// As `realloc` does. The pages are neither lost nor counted twice.
static void moved(int asks_first) {
    char *pages = map(32 * MIB, MAP_PRIVATE);
    char *place = (char *)MUST(mmap(0, 128 * MIB, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
    touch(pages, 32 * MIB, 4096);
    if (asks_first) own("VmRSS:"), memset(pages, 0, 32 * MIB);
    MUST(mremap(pages, 32 * MIB, 128 * MIB, MREMAP_MAYMOVE | MREMAP_FIXED, place));
    SHOW(rounded(own("VmRSS:"))), SHOW(rounded(own("VmHWM:"))), SHOW(rounded(used(RUSAGE_SELF).ru_minflt * 4));
}

// As a server does that sheds load.
static void fills_until_it_is_large(void) {
    char *pages = map(512 * MIB, MAP_PRIVATE);
    long filled = 0;
    for (; own("VmRSS:") < 64 << 10 && filled < 512 * MIB; filled += MIB) memset(pages + filled, 1, MIB);
    SHOW(rounded(filled >> 10));
}

static void of_another(void) {
    int there[2], back[2];
    MUST(pipe(there)), MUST(pipe(back));
    int child = MUST(fork());
    if (!child) {
        char *pages = map(128 * MIB, MAP_PRIVATE);
        for (long at = 0; read(there[0], text, 1) == 1 && *text == 'm'; at += 32 * MIB)
            touch(pages + at, 32 * MIB, 4096), write(back[1], "", 1);
        _exit(0);
    }
    char path[64];
    sprintf(path, "/proc/%d/status", child);
    for (int round = 0; round < 2; round++) {
        write(there[1], "m", 1), read(back[0], text, 1);
        SHOW(rounded(figure(path, "VmRSS:")));
    }
    write(there[1], "q", 1);
    struct rusage usage;
    MUST(wait4(child, 0, 0, &usage));
    SHOW(usage.ru_minflt >= 16384 && usage.ru_maxrss >= 60000);
    SHOW(used(RUSAGE_CHILDREN).ru_minflt == usage.ru_minflt);
}

static void *sleep_often(void *unused) {
    for (int turn = 0; turn < 20; turn++) usleep(2000);
    return 0;
}

static void switches(void) {
    long before = used(RUSAGE_SELF).ru_nvcsw, of_thread = own("\nvoluntary_ctxt_switches:");
    sleep_often(0);
    SHOW((own("\nvoluntary_ctxt_switches:") - of_thread + 5) / 10);
    pthread_t thread;
    pthread_create(&thread, 0, sleep_often, 0), pthread_join(thread, 0);
    SHOW((used(RUSAGE_SELF).ru_nvcsw - before + 2) / 10), SHOW(used(RUSAGE_THREAD).ru_nvcsw < 35);
}

// Prints what `work` adds to a process's figures. The one read of those counts too.
#define TRANSFERS(...) \
    do { \
        const char *names[] = {"rchar:", "wchar:", "syscr:", "syscw:"}; \
        long added[4]; \
        figure("/proc/self/io", "rchar:"); \
        for (int at = 0; at < 4; at++) added[at] = -atol(strstr(text, names[at]) + 6); \
        added[0] -= strlen(text), added[2]--; \
        __VA_ARGS__; \
        figure("/proc/self/io", "rchar:"); \
        for (int at = 0; at < 4; at++) added[at] += atol(strstr(text, names[at]) + 6); \
        printf("%s: %ld %ld %ld %ld\n", #__VA_ARGS__, added[0], added[1], added[2], added[3]); \
    } while (0)

static void *write_some(void *file) { return (void *)write((long)file, text, 70); }

static void transfers(void) {
    int file = MUST(open("file", O_RDWR | O_CREAT, 0600)), copy = MUST(open("copy", O_RDWR | O_CREAT, 0600)), pair[2];
    MUST(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair));
    pthread_t thread;
    TRANSFERS(write(file, text, 100), pwritev(file, &(struct iovec){text, 20}, 1, 100));
    TRANSFERS(pread(file, text, 500, 0), read(file, text, 500), read(file, text, 500));
    TRANSFERS(send(pair[0], text, 9, 0), recv(pair[1], text, 4, 0));
    TRANSFERS(read(pair[1], text, 99), read(pair[1], text, 99), read(-1, text, 1));
    TRANSFERS(sendfile(copy, file, &(off_t){0}, 50));
    TRANSFERS(pthread_create(&thread, 0, write_some, (void *)(long)file), pthread_join(thread, 0));
    TRANSFERS(fork() ? wait(0) : (write(file, text, 33), _exit(0), 0));
}

int main(void) {
    NEEDS(access("/proc/self/io", R_OK) == 0);
    IN_CHILD(resident(MAP_PRIVATE));
    IN_CHILD(resident(MAP_SHARED));
    IN_CHILD(fills_until_it_is_large());
    IN_CHILD(of_another());
    IN_CHILD(switches());
    IN_CHILD(transfers());
    IN_CHILD(brought_in(MAP_PRIVATE));
    IN_CHILD(brought_in(MAP_SHARED));
    IN_CHILD(moved(0));
    IN_CHILD(moved(1));
}
