// O_DIRECT. What it allows depends on the file system and the device, so this is no conformance guest.
#include "files.h"
#include <sys/uio.h>

int main(void) {
    char *bytes = memset(aligned_alloc(4096, 8192), 'x', 8192);
    int fd = MUST(open("file", O_RDWR | O_CREAT | O_DIRECT, 0600));
    SHOW(pwrite(fd, bytes, 4096, 0));
    SHOW(pwrite(fd, bytes + 512, 512, 512));
    SHOW(pwrite(fd, bytes, 100, 0));
    SHOW(pwrite(fd, bytes, 512, 100));
    SHOW(pwrite(fd, bytes + 1, 512, 0));
    SHOW(pwritev(fd, (struct iovec[]){{bytes, 100}, {bytes + 512, 412}}, 2, 0));
    MUST(ftruncate(fd, 700));
    SHOW(pread(fd, bytes, 1024, 0));
    SHOW(pread(fd, bytes, 700, 0));
    SHOW(pread(fd, bytes, 512, 700));
    struct statx status;
    SHOW(statx(fd, "", AT_EMPTY_PATH, STATX_DIOALIGN, &status) ?: status.stx_dio_offset_align);
    SHOW(fcntl(fd, F_SETFL, 0) ?: pwrite(fd, bytes, 100, 0));
    TRY(open(".", O_RDONLY | O_DIRECT));
    TRY(open("/dev/null", O_RDONLY | O_DIRECT));
    TRY(open("/proc/self/stat", O_RDONLY | O_DIRECT));
    TRY(fcntl(open("/dev/zero", O_RDONLY), F_SETFL, O_DIRECT));
    SHOW(write(open("/dev/shm", O_TMPFILE | O_RDWR | O_DIRECT, 0600), bytes + 1, 3));
}
