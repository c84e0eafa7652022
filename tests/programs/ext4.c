// Calls whose answers depend on the file system and the device, so that no conformance guest can
// make them. ext4.expected is what this printed on ext4, with sectors of 512 bytes.
#include "files.h"
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#define PAGE 4096L

static void direct_io(void) {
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

static int byte_at(int fd, long offset) {
    char byte = -2;
    return MUST(pread(fd, &byte, 1, offset)), byte;
}

static void shifting(void) {
    int fd = MUST(open("shifted", O_RDWR | O_CREAT, 0600));
    MUST(pwrite(fd, "\1", 1, 0)), MUST(pwrite(fd, "\2", 1, PAGE)), MUST(pwrite(fd, "\3", 1, 2 * PAGE));
    volatile char *view = mmap(0, 4 * PAGE, PROT_READ, MAP_SHARED, fd, 0);
    SHOW(fallocate(fd, FALLOC_FL_COLLAPSE_RANGE, PAGE, PAGE) ?: status_of(fd).st_size);
    SHOW(view[0] * 10 + view[PAGE]);
    SHOW(fallocate(fd, FALLOC_FL_INSERT_RANGE, 0, 2 * PAGE) ?: status_of(fd).st_size);
    SHOW(view[0] * 1000 + view[PAGE] * 100 + view[2 * PAGE] * 10 + view[3 * PAGE]);
    SHOW(fallocate(fd, FALLOC_FL_COLLAPSE_RANGE, 1, PAGE));
    SHOW(fallocate(fd, FALLOC_FL_COLLAPSE_RANGE, 0, 4 * PAGE));
    SHOW(fallocate(fd, FALLOC_FL_INSERT_RANGE, 4 * PAGE, PAGE));
    SHOW(fallocate(fd, FALLOC_FL_ZERO_RANGE, 3 * PAGE, 10) ?: status_of(fd).st_size + byte_at(fd, 3 * PAGE));
}

static void past_the_end(void) {
    int fd = MUST(open("tail", O_RDWR | O_CREAT, 0600));
    MUST(ftruncate(fd, 10));
    char *view = mmap(0, PAGE, PROT_WRITE, MAP_SHARED, fd, 0);
    view[20] = 1;
    SHOW(ftruncate(fd, 30) ?: byte_at(fd, 20));
    view[40] = 1;
    SHOW(pwrite(fd, "x", 1, 50) * byte_at(fd, 40));
}

static void room_for_attributes(void) {
    static char bytes[PAGE];
    int fd = MUST(open("marked", O_RDWR | O_CREAT, 0600)), count = 0;
    TRY(fsetxattr(fd, "user.big", bytes, 4041, 0));
    TRY(fsetxattr(fd, "user.big", bytes, 4040, 0));
    TRY(fsetxattr(fd, "user.big", bytes, 3000, 0));
    char name[16] = "user.aa";
    while (!fsetxattr(fd, name, bytes, 40, 0)) count++, name[5]++;
    SHOW(count);
}

int main(void) { direct_io(), shifting(), past_the_end(), room_for_attributes(); }
