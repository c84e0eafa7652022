// Calls that take Linux the same time however many mappings or waiting threads there are. It has very many.
#include "guest.h"
#include <pthread.h>
#include <sys/mman.h>

enum { THREADS = 8000, FILES = 40000, GAPS = 25000, PAGE = 4096 };

static void *commit(void *file) {
    for (int round = 0; round < 5; round++) MUST(fsync(*(int *)file));
    return 0;
}

static void sync_in_all_threads(void) {
    static pthread_t threads[THREADS];
    int file = MUST(open("log", O_CREAT | O_WRONLY, 0644));
    pthread_attr_t small;
    pthread_attr_init(&small), pthread_attr_setstacksize(&small, 65536);
    for (int i = 0; i < THREADS; i++)
        if (pthread_create(&threads[i], &small, commit, &file)) exit(1);
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], 0);
}

static void map_segments(void) {
    static char *maps[FILES], name[32];
    for (int i = 0; i < FILES; i++) {
        sprintf(name, "/tmp/%d", i);
        int file = MUST(open(name, O_CREAT | O_RDWR, 0644));
        maps[i] = (char *)MUST(mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0));
        MUST(ftruncate(file, PAGE)), maps[i][0] = 1, MUST(fsync(file)), close(file);
    }
    for (int i = 0; i < FILES; i++) MUST(munmap(maps[i], PAGE));
}

static char *map(long pages) { return (char *)MUST(mmap(0, pages * PAGE, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)); }

static void map_among_gaps(void) {
    char *first = map(64), *last = first;
    MUST(munmap(first + 62 * PAGE, PAGE));
    for (int i = 0; i < GAPS; i++) last = map(64), MUST(munmap(last + 62 * PAGE, PAGE));
    for (int i = 0; i < 40 * GAPS; i++) MUST(munmap(map(64), 64 * PAGE));
    // The highest gap that fits is still the one that is taken.
    MUST(munmap(first, 62 * PAGE));
    if (map(63) != first || map(1) < last) exit(1);
}

int main(int count, char **arguments) {
    if (!strcmp(arguments[1], "syncs")) sync_in_all_threads();
    if (!strcmp(arguments[1], "segments")) map_segments();
    if (!strcmp(arguments[1], "gaps")) map_among_gaps();
}
