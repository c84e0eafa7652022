// A file's bytes: holes, truncation, appending, allocation, mappings, seals.
#include "files.h"
#include <sys/mman.h>

static void mappings(void) {
    int fd = open("mapped", O_RDWR | O_CREAT, 0644);
    char byte = 0;
    TRY(ftruncate(fd, 8192));
    char *shared = mmap(NULL, 1 << 24, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    char *private = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
    shared[5000] = 'm';
    SHOW(pread(fd, &byte, 1, 5000) + byte);
    SHOW(pwrite(fd, "w", 1, 10000000));
    SHOW(shared[10000000]);
    private[5000] = 'p';
    SHOW(shared[5000]);
    close(fd), unlink("mapped"), put("successor", "other bytes");
    SHOW(shared[5000] + shared[0]);
}

static void seals(void) {
    TRY(fcntl(memfd_create("fixed", 0), F_ADD_SEALS, F_SEAL_GROW));
    TRY(memfd_create("odd", 0x1000));
    int fd = memfd_create("sealed", MFD_ALLOW_SEALING);
    SHOW(write(fd, "12345", 5));
    TRY(fcntl(fd, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK));
    TRY(ftruncate(fd, 4));
    TRY(ftruncate(fd, 6));
    TRY(write(fd, "6", 1));
    SHOW(pwrite(fd, "0", 1, 0));
    void *map = mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, fd, 0);
    TRY(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE));
    munmap(map, 4096);
    TRY(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SEAL));
    TRY(pwrite(fd, "0", 1, 0));
    TRY(mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, fd, 0));
    SHOW(fcntl(fd, F_GET_SEALS));
    char path[64], target[64] = "";
    sprintf(path, "/proc/self/fd/%d", fd);
    SHOW(readlink(path, target, sizeof target));
    puts(target);
}

int main(void) {
    int hinted = MUST(open("hinted", O_CREAT | O_RDWR, 0600));
    uint64_t hint = 0;
    SHOW(fcntl(hinted, F_SET_RW_HINT, &(uint64_t){RWH_WRITE_LIFE_LONG}));
    SHOW(fcntl(hinted, F_SET_RW_HINT, &(uint64_t){6}));
    SHOW(fcntl(hinted, F_GET_RW_HINT, &hint) ?: (long)hint);
    MUST(close(hinted) + unlink("hinted"));
    char buffer[16];
    int fd = open("f", O_RDWR | O_CREAT, 0644), reader = open("f", O_RDONLY);
    SHOW(write(fd, "hello world", 11));
    TRY(ftruncate(fd, 3));
    TRY(truncate("f", 6));
    SHOW(write(fd, "!", 1));
    show("f");
    int appender = open("f", O_WRONLY | O_APPEND);
    SHOW(pwrite(appender, "a", 1, 0));
    SHOW(write(appender, "b", 1));
    SHOW(lseek(appender, 0, SEEK_CUR));
    SHOW(lseek(fd, -2, SEEK_END));
    TRY(lseek(fd, -100, SEEK_CUR));
    SHOW(lseek(fd, 0, SEEK_HOLE));
    SHOW(lseek(fd, 1, SEEK_DATA));
    TRY(lseek(fd, 100, SEEK_DATA));
    SHOW(pread(fd, buffer, 16, 100));
    TRY(ftruncate(reader, 0));
    TRY(ftruncate(fd, -1));
    TRY(truncate(".", 0));
    TRY(fallocate(reader, 0, 0, 10));
    TRY(fallocate(fd, 0, 0, 0));
    TRY(fallocate(fd, FALLOC_FL_PUNCH_HOLE, 0, 1));
    TRY(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 1, 1));
    TRY(fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, 100));
    TRY(fallocate(fd, 0, 10, 10));
    show("f");
    TRY(fallocate(fd, 0, 1 << 20, 1 << 20));
    SHOW(status("f").st_blocks >= 2048);
    SHOW(pwrite(fd, "far", 3, 5L << 30));
    SHOW(status("f").st_size);
    SHOW(pread(reader, buffer, 16, (5L << 30) - 1));
    puts(buffer + 1);
    TRY(fsync(fd));
    TRY(fdatasync(reader));
    TRY(fsync(open(".", O_RDONLY)));
    TRY(fsync(open("/dev/null", O_RDONLY)));
    TRY(sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WRITE));
    SHOW(posix_fadvise(fd, 0, 0, POSIX_FADV_DONTNEED));
    SHOW(posix_fadvise(fd, 0, 0, 99));
    TRY(open("f", O_RDONLY | O_TRUNC));
    SHOW(status("f").st_size);
    mappings();
    seals();
}
