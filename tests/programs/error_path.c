// Appends to a file until that fails, and then names the error. After that it aborts, asserts that
// the write hadn't failed, or frees its buffer twice.
// With a second argument it does so as a daemon.
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int count, char **arguments) {
    if (count > 2 && fork()) return 0;
    int fd = open("data", O_WRONLY | O_CREAT | O_APPEND, 0600);
    void (*volatile release)(void *) = free;
    for (;; usleep(100000)) {
        char *record = calloc(1, 512);
        int has_failed = write(fd, record, 512) != 512;
        if (has_failed) perror("write");
        if (has_failed && strcmp(arguments[1], "abort") == 0) abort();
        assert(!has_failed || strcmp(arguments[1], "assert") != 0);
        if (has_failed) release(record);
        release(record);
    }
}
