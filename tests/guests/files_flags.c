// The flags of chattr(1), and the other ioctls that every inode has.
#include "files.h"
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>

static int flags_of(const char *path) {
    int flags;
    return ioctl(open(path, O_RDONLY), FS_IOC_GETFLAGS, &flags) ?: flags & (FS_NODUMP_FL | FS_NOATIME_FL | FS_IMMUTABLE_FL);
}

static int add_flags(const char *path, int more) {
    int fd = open(path, O_RDONLY), flags;
    return ioctl(fd, FS_IOC_GETFLAGS, &flags) ?: ioctl(fd, FS_IOC_SETFLAGS, &(int){flags | more});
}

int main(void) {
    struct statfs volume;
    long bytes = 0;
    int ends[2];
    NEEDS(statfs(".", &volume) == 0 && volume.f_type == EXT4_SUPER_MAGIC);
    become_ordinary_user(), mkdir("folder", 0777), put("file", "text"), MUST(pipe(ends));
    SHOW(flags_of("file")), SHOW(add_flags("file", FS_NODUMP_FL)), SHOW(flags_of("file"));
    SHOW(add_flags("file", FS_IMMUTABLE_FL)), SHOW(flags_of("/proc/self/status"));
    SHOW(add_flags("folder", FS_NOATIME_FL)), put("folder/file", ""), SHOW(flags_of("folder/file"));
    SHOW(ioctl(open("folder/file", O_RDONLY), FIOQSIZE, &bytes) ?: bytes), SHOW(ioctl(ends[0], FIOQSIZE, &bytes));
    SHOW(ioctl(open(".", O_RDONLY), FIGETBSZ, &bytes) ?: bytes >= 1024);
}
