// The hosts start in turn. Each two have the same directory of 6 MiB, in which the second keeps looking things up. It
// later loads 12 MiB of its own, and never uses those.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { WORDS = 512, SHARED_PAGES = 1536, IDLE_PAGES = 3072 };

static uint64_t *table(int pages, uint64_t state) {
    uint64_t *words = aligned_alloc(4096, pages * 4096L);
    for (int at = 0; at < pages * WORDS; at++) words[at] = at % WORDS < 8 ? state = state * 6364136223846793005 + 1 : 0;
    return words;
}

int main(int count, char **arguments) {
    uint64_t number = atoi(arguments[1]), sum = 0;
    sleep(1 + 10 * number);
    uint64_t *directory = table(SHARED_PAGES, number / 2);
    for (volatile int work = 0; work < 3000000; work++) {}
    for (int second = 0; second < 5; second++) sleep(1);
    if (number % 2 == 0) return 0;
    sleep(1000 - 9 * number);
    table(IDLE_PAGES, number + 1000);
    for (int second = 0; second < 20; second++, sleep(1))
        for (int lookup = 0; lookup < 200; lookup++) sum += directory[rand() % SHARED_PAGES * WORDS];
    sleep(400);
    printf("%lu\n", sum);
}
