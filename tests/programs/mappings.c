// Does what its arguments say, in order. Most of it is in the way of some shortcut.
//   pool      makes 36,000 buffers that are equal but for their headers, works, and checks them for 20 s
//   few       the same with 3,000
//   guards=N  makes so many mappings with a guard page each
//   scatter   stores into 20,000 pages that lie apart
//   lend      lends a page to a pipe, for which its first stores must be watched
//   fork      starts a child, for which it must have a real process
//   greet     sends a datagram to the host server0
//   seed=S    ends here unless the environment's SEED is S
#include <assert.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

enum { PAGE = 4096, BUFFER = 6 * PAGE, RW = PROT_READ | PROT_WRITE };

static char *map(size_t bytes) {
    char *start = mmap(0, bytes, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    assert(start != MAP_FAILED);
    return start;
}

static void pool(size_t count) {
    char *start = map(count * BUFFER), name[32];
    gethostname(name, sizeof name);
    memset(start, 0xff, count * BUFFER);
    for (size_t index = 0; index < count; index++) sprintf(start + index * BUFFER, "%s %zu", name, index);
    for (volatile long work = 0; work < 30000000; work++) {}
    for (int second = 0; second < 20; second++) {
        sleep(1);
        for (size_t index = 1; index <= count; index++) assert(start[index * BUFFER - 1] == (char)0xff);
    }
}

static void scatter(void) {
    char *start = map(40000 * PAGE);
    for (int round = 1; round < 3; round++)
        for (size_t page = 0; page < 40000; page += 2) assert(++start[page * PAGE] == round);
}

static void lend(void) {
    int ends[2];
    char *page = map(PAGE);
    page[0] = 1;
    assert(!pipe(ends) && vmsplice(ends[1], &(struct iovec){page, PAGE}, 1, 0) == PAGE);
}

static void greet(void) {
    struct addrinfo *server;
    assert(!getaddrinfo("server0", "9", &(struct addrinfo){.ai_family = AF_INET}, &server));
    assert(sendto(socket(AF_INET, SOCK_DGRAM, 0), "a greeting from a peer", 22, 0, server->ai_addr, server->ai_addrlen) == 22);
}

int main(int count, char **words) {
    for (char *word; (word = *++words);) {
        if (!strcmp(word, "pool")) pool(36000);
        if (!strcmp(word, "few")) pool(3000);
        if (!strncmp(word, "guards=", 7))
            for (int left = atoi(word + 7); left > 0; left--) assert(!mprotect(map(2 * PAGE), PAGE, PROT_NONE));
        if (!strcmp(word, "scatter")) scatter();
        if (!strcmp(word, "lend")) lend();
        if (!strcmp(word, "greet")) greet();
        if (!strcmp(word, "fork") && fork()) wait(0);
        if (!strncmp(word, "seed=", 5) && strcmp(word + 5, getenv("SEED"))) return 0;
    }
}
