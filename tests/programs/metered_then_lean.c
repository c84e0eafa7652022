// Has thousands of generated functions metered, as the start of a doubling is, and then rewrites one function again
// and again, unmetered. It does that twice. The argument says whether the stores go through a second mapping.
#include "task.h"

enum { PAGE = 4096, FUNCTIONS = 3000, SPACING = 8, DATA = PROT_READ | PROT_WRITE, CODE = PROT_READ | PROT_EXEC };

static void write_function(char *place, int result) {
    memcpy(place, "\xb8....\xc3", 6);  // mov $result, %eax; ret
    memcpy(place + 1, &result, 4);
}

static void expect(char *function, int result) {
    if (((int (*)(void))function)() != result) abort();
}

static char *map_code(long bytes) {
    return (char *)MUST(mmap(0, bytes, DATA | CODE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

int main(int count, char **arguments) {
    char *many = map_code(FUNCTIONS * SPACING), *code = map_code(PAGE), *data = code;
    if (!strcmp(arguments[1], "alias")) {
        int file = MUST(memfd_create("code", 0));
        MUST(ftruncate(file, PAGE));
        code = (char *)MUST(mmap(0, PAGE, CODE, MAP_SHARED, file, 0));
        data = (char *)MUST(mmap(0, PAGE, DATA, MAP_SHARED, file, 0));
    }
    for (int index = 0; index < FUNCTIONS; index++) write_function(many + SPACING * index, index);
    for (int round = 0; round < 2; round++) {
        // Metering begins with the twelfth read in a row.
        for (int reads = 0; reads < 12; reads++) clock_gettime(CLOCK_MONOTONIC, &(struct timespec){});
        for (int index = 0; index < FUNCTIONS; index++) expect(many + SPACING * index, index);
        for (int result = 0; result < 100; result++) {
            usleep(100);
            write_function(data, result);
            expect(code, result);
        }
    }
}
