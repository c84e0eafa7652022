// Calls a page of small functions again and again, and rewrites one of them each time. With `alias` as the
// argument it stores through a second mapping.
#include "task.h"

enum { PAGE = 4096, FUNCTIONS = 200, ROUNDS = 100, DATA = PROT_READ | PROT_WRITE };

int main(int count, char **arguments) {
    char *data = (char *)MUST(mmap(0, PAGE, DATA | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)), *code = data;
    if (!strcmp(arguments[1], "alias")) {
        int file = MUST(memfd_create("code", 0));
        MUST(ftruncate(file, PAGE));
        data = (char *)MUST(mmap(0, PAGE, DATA, MAP_SHARED, file, 0));
        code = (char *)MUST(mmap(0, PAGE, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0));
    }
    for (int index = 0; index < FUNCTIONS; index++) memcpy(data + 16 * index, "\xb8\1\0\0\0\xc3", 6);  // mov $1, %eax; ret
    long sum = 0;
    for (int round = 0; round < ROUNDS; round++) {
        data[16 * round + 1] = 2;
        for (int index = 0; index < FUNCTIONS; index++) sum += ((int (*)(void))(code + 16 * index))();
    }
    printf("%ld\n", sum);
}
