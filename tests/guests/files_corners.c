// Corners of files, locks, extended attributes, directories and mappings.
#include "files.h"
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/sendfile.h>
#include <sys/uio.h>
#include <sys/xattr.h>

#define PAGE 4096L
#define RW (PROT_READ | PROT_WRITE)

static int make(const char *path, long size) {
    int fd = MUST(open(path, O_RDWR | O_CREAT | O_TRUNC, 0644));
    return MUST(ftruncate(fd, size)), fd;
}

static void age(int fd) { MUST(futimens(fd, (struct timespec[]){{1000}, {1000}})); }
static int is_touched(int fd) { return status_of(fd).st_mtime != 1000; }
#define TOUCHES(...) (age(fd), report("touches: " #__VA_ARGS__, (long)(__VA_ARGS__) == -1 ? -1 : is_touched(fd), 1))

static void times(void) {
    int fd = make("times", 2 * PAGE);
    TOUCHES(write(fd, "", 0));
    TOUCHES(ftruncate(fd, 2 * PAGE));
    TOUCHES(fallocate(fd, 0, 0, PAGE));
    TOUCHES(fsetxattr(fd, "user.a", "", 0, 0));
    TOUCHES(link("times", "times2"));
}

static void allocation(void) {
    int fd = make("allocated", 0);
    SHOW(fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, 8 * PAGE) ?: status_of(fd).st_blocks);
    SHOW(ftruncate(fd, 0) ?: status_of(fd).st_blocks);
    SHOW(lseek(fd, -1, SEEK_DATA));
    SHOW(fallocate(fd, 0, 1L << 62, 1L << 62));
    SHOW(fallocate(open(".", O_RDONLY), 0, 0, 1));
    SHOW(fallocate(memfd_create("m", 0), FALLOC_FL_ZERO_RANGE, 0, 1));
    SHOW(pwrite(fd, "x", 1, INT64_MAX));
    SHOW(pread(fd, &fd, 2, INT64_MAX));
}

static void limits(void) {
    int fd = make("limited", 0);
    signal(SIGXFSZ, SIG_IGN);
    IN_CHILD(
        long results[5]; struct rlimit old; getrlimit(RLIMIT_FSIZE, &old);
        setrlimit(RLIMIT_FSIZE, &(struct rlimit){10, old.rlim_max});
        results[0] = pwrite(fd, "12345", 5, 8); results[1] = pwrite(fd, "1", 1, 10);
        results[2] = fallocate(fd, 0, 0, 8 * PAGE); results[3] = status_of(fd).st_blocks; results[4] = ftruncate(fd, 11);
        setrlimit(RLIMIT_FSIZE, &old);
        for (int i = 0; i < 5; i++) printf("%ld\n", results[i]));
}

static void faults(void) {
    int fd = make("faults", 0);
    char *pages = mmap(0, 2 * PAGE, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    munmap(pages + PAGE, PAGE);
    SHOW(write(fd, pages, 2 * PAGE));
    SHOW(status_of(fd).st_size);
    MUST(ftruncate(fd, 2 * PAGE));
    SHOW(pread(fd, pages, 2 * PAGE, 0));
    SHOW(pread(fd, pages + PAGE - 10, 100, 0));
    SHOW(pwritev(fd, (struct iovec[]){{"ab", 2}, {0, 2}}, 2, 0));
    SHOW(preadv(fd, (struct iovec[]){{pages, 2}, {0, 2}}, 2, 0));
    SHOW(pread(fd, 0, 1, 3 * PAGE));
}

static void privileges(void) {
    int fd = make("setuid", 1);
    SHOW(fchmod(fd, 06755) ?: fallocate(fd, 0, 0, 1) ?: status_of(fd).st_mode & 07777);
    SHOW(fchmod(fd, 06755) ?: ftruncate(fd, 1) ?: status_of(fd).st_mode & 07777);
    SHOW(fchmod(fd, 06755) ?: fchown(fd, -1, -1) ?: status_of(fd).st_mode & 07777);
}

static void extended(void) {
    static char bytes[70000];
    int fd = make("marked", 0);
    TRY(fsetxattr(fd, "user.", "", 0, 0));
    TRY(fgetxattr(fd, "user.", 0, 0));
    TRY(fsetxattr(fd, "user", "", 0, 0));
    TRY(fsetxattr(fd, "user.big", bytes, 65537, 0));
    TRY(fsetxattr(fd, "user.a", "", 0, XATTR_CREATE | XATTR_REPLACE));
    TRY(fsetxattr(fd, "other.a", bytes, 65537, 0));
    TRY(fgetxattr(fd, "system.posix_acl_access", 0, 0));
    TRY(fgetxattr(fd, "system.posix_acl_nonsense", 0, 0));
    TRY(fgetxattr(open("marked", O_PATH), "user.a", 0, 0));
}

static void locks(void) {
    int fd = make("locked", 100), other = open("locked", O_RDONLY);
    struct flock lock = {F_WRLCK, SEEK_END, -10, -5};
    SHOW(fcntl(fd, F_OFD_SETLK, &lock));
    lock = (struct flock){F_RDLCK};
    SHOW(fcntl(other, F_GETLK, &lock) ?: lock.l_start * 1000 + lock.l_len * 10 + lock.l_pid);
    SHOW(fcntl(other, F_SETLK, &(struct flock){F_WRLCK}));
    SHOW(fcntl(fd, F_SETLK, &(struct flock){F_WRLCK, SEEK_SET, 5, -6}));
    SHOW(fcntl(fd, F_SETLK, &(struct flock){F_WRLCK, SEEK_SET, INT64_MAX, 2}));
    SHOW(fcntl(fd, F_SETLK, &(struct flock){F_WRLCK, SEEK_END, INT64_MAX, 1}));
    SHOW(fcntl(fd, F_OFD_SETLK, &(struct flock){F_WRLCK, .l_pid = 1}));
    SHOW(fcntl(fd, F_GETLK, &(struct flock){F_UNLCK}));
    SHOW(flock(open("locked", 3), LOCK_SH));
    SHOW(flock(open(".", O_RDONLY), LOCK_EX));
    SHOW(flock(fd, LOCK_SH) ?: flock(other, LOCK_SH) ?: flock(fd, LOCK_EX | LOCK_NB));
    SHOW(flock(other, LOCK_EX | LOCK_NB));
}

static void directories(void) {
    char bytes[512];
    MUST(mkdir("d", 0755)), put("d/f", "");
    int fd = open("d", O_RDONLY);
    SHOW(syscall(SYS_getdents64, fd, bytes, 1));
    SHOW(syscall(SYS_getdents64, fd, 0, 512));
    SHOW(syscall(SYS_getdents64, fd, bytes, 512));
    SHOW(syscall(SYS_getdents64, open("d", O_PATH), bytes, 512));
    TRY(open("d", O_RDONLY | O_CREAT | O_DIRECTORY, 0600));
    TRY(open("new", O_RDONLY | O_CREAT | O_DIRECTORY, 0600));
    TRY(open("d", O_RDONLY | O_TMPFILE, 0600));
    TRY(open("d/f/", O_RDONLY));
    TRY(symlink("", "empty"));
    TRY(mknod("d/node", S_IFDIR | 0600, 0));
    TRY(renameat2(fd, "f", fd, "g", RENAME_EXCHANGE | RENAME_NOREPLACE));
    unlink("d/f"), MUST(rmdir("d"));
    SHOW(status_of(fd).st_nlink);
    TRY(openat(fd, "..", O_RDONLY));
    TRY(fsync(fd));
}

static void programs(void) {
    int copy = MUST(open("copy", O_WRONLY | O_CREAT, 0755));
    MUST(sendfile(copy, open("/bin/true", O_RDONLY), 0, 1 << 30));
    IN_CHILD(TRY(execl("./copy", "copy", NULL)));
    close(copy);
    IN_CHILD(TRY(execl("./copy", "copy", NULL)));
}

static void copies(void) {
    int from = make("from", 100), to = make("to", 0);
    SHOW(copy_file_range(from, &(off_t){90}, to, 0, 50, 0));
    SHOW(copy_file_range(from, &(off_t){0}, from, &(off_t){10}, 50, 0));
    SHOW(copy_file_range(from, 0, open("to", O_WRONLY | O_APPEND), 0, 5, 0));
    SHOW(copy_file_range(from, 0, memfd_create("m", 0), 0, 5, 0));
    SHOW(sendfile(open("to", O_WRONLY | O_APPEND), from, 0, 5));
}

static void seals(void) {
    int fd = memfd_create("sealed", MFD_ALLOW_SEALING);
    MUST(ftruncate(fd, PAGE));
    char *view = mmap(0, PAGE, RW, MAP_SHARED, fd, 0);
    SHOW(fcntl(fd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE | F_SEAL_GROW));
    SHOW(view[0] = 1);
    SHOW(mprotect(mmap(0, PAGE, PROT_READ, MAP_SHARED, fd, 0), PAGE, RW));
    SHOW(fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, 2 * PAGE));
    SHOW(ftruncate(fd, 10));
    fd = memfd_create("plain", MFD_ALLOW_SEALING | 8 /* MFD_NOEXEC_SEAL */);
    SHOW(fchmod(fd, 0777));
    SHOW(fchmod(fd, 0600));
    fd = memfd_create("program", MFD_ALLOW_SEALING);
    SHOW(fcntl(fd, F_ADD_SEALS, 0x20 /* F_SEAL_EXEC */) ?: fcntl(fd, F_GET_SEALS));
}

/* Prints the rows of /proc/locks for our file, without their numbers, which other programs move. */
static void show_listed_locks(int fd) {
    struct stat status;
    MUST(fstat(fd, &status));
    FILE *locks = fopen("/proc/locks", "r");
    char row[200], class[20], access[20], range[60];
    int pid;
    unsigned long inode;
    while (fgets(row, sizeof row, locks)) {
        int fields = sscanf(row, "%*d: %19s ADVISORY %19s %d %*x:%*x:%lu %59[^\n]", class, access, &pid, &inode, range);
        if (fields == 5 && inode == status.st_ino && (pid == getpid() || pid == -1))
            printf("%s %s %d %s\n", class, access, pid == getpid(), range);
    }
    fclose(locks);
}

static void listed_locks(void) {
    int fd = open("listed", O_RDWR | O_CREAT, 0600);
    MUST(flock(fd, LOCK_SH));
    show_listed_locks(fd);
    MUST(flock(fd, LOCK_UN));
    MUST(fcntl(fd, F_SETLK, &(struct flock){F_WRLCK, SEEK_SET, 5, 10}));
    show_listed_locks(fd);
    MUST(fcntl(fd, F_SETLK, &(struct flock){F_UNLCK}));
    MUST(fcntl(fd, F_OFD_SETLK, &(struct flock){F_RDLCK, SEEK_SET, 7}));
    show_listed_locks(fd);
    close(fd);
}

int main(void) {
    become_ordinary_user();
    times(), allocation(), limits(), faults(), privileges(), extended(), locks(), directories();
    programs(), copies(), seals();
    listed_locks();
}
