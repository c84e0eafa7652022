// An address beyond user space is refused even where the file would never look at it.
#include "guest.h"

#include <fcntl.h>
#include <sys/uio.h>

int main(void) {
    const char *paths[] = {"/dev/null", "/dev/zero", "empty"};
    char *places[] = {(char *)(1UL << 62), (char *)(1UL << 63), (char *)-4096UL}, good[1] = "";
    for (int i = 0; i < 3; i++) {
        int fd = MUST(open(paths[i], O_RDWR | O_CREAT, 0600));
        for (int j = 0; j < 3; j++) {
            char *beyond = places[j];
            struct iovec ranges[] = {{good, 1}, {beyond, 1}};
            printf("-- %s, %p\n", paths[i], beyond);
            SHOW(write(fd, beyond, 1));
            SHOW(write(fd, beyond, 0));
            SHOW(pwrite(fd, beyond, 1, 0));
            SHOW(writev(fd, ranges, 2));
            SHOW(pwritev(fd, ranges + 1, 1, 0));
            SHOW(read(fd, beyond, 1));
            SHOW(readv(fd, ranges, 2));
            SHOW(write(-1, beyond, 1));
        }
    }
    char *volatile unmapped = (char *)8;
    SHOW(write(MUST(open("/dev/null", O_WRONLY)), unmapped, 1));
}
