// Lends a private page with `vmsplice`, and stores into it. Linux's reader sees that only if it was `filled` before.
#define _GNU_SOURCE
#include <fcntl.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

int main(int count, char **arguments) {
    int ends[2], is_filled = !strcmp(arguments[1], "filled");
    int file = open(strcmp(arguments[1], "program") ? "/dev/zero" : "/proc/self/exe", O_RDONLY);
    char *page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0), byte = 0;
    if (is_filled) page[100] = 1;
    if (pipe(ends) || vmsplice(ends[1], &(struct iovec){page, 1}, 1, 0) != 1) return 2;
    *page = 'n';
    return read(ends[0], &byte, 1) != 1 || (byte == 'n') != is_filled;
}
