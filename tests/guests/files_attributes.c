// Modes, owners, times and extended attributes, and what they forbid.
#include "files.h"
#include <sys/statfs.h>
#include <sys/time.h>
#include <sys/xattr.h>

static void permissions(void) {
    mkdir("d", 0755), put("d/f", "f");
    TRY(access("d/f", X_OK));
    TRY(access("d/f", 8));
    TRY(chmod("d/f", 0200));
    TRY(open("d/f", O_RDONLY));
    TRY(open("d/f", O_WRONLY));
    TRY(chmod("d", 0500));
    TRY(unlink("d/f"));
    TRY(mkdir("d/f", 0755));
    TRY(mkdir("d/g", 0755));
    TRY(rename("d/f", "g"));
    put("masked/m", "");
    TRY(renameat2(AT_FDCWD, "masked/m", AT_FDCWD, "d", RENAME_EXCHANGE));
    TRY(chmod("d", 0600));
    TRY(access("d/f", F_OK));
    TRY(chdir("d"));
    TRY(chmod("d", 0700));
    TRY(chown("d/f", 0, -1));
    TRY(chown("d/f", getuid(), getgid()));
    TRY(chmod("d/f", 06755));
    TRY(chown("d/f", -1, getgid()));
    SHOW(status("d/f").st_mode);
    TRY(chmod("/dev/null", 0666));
    TRY(mknod("device", S_IFCHR | 0600, 0x103));
    TRY(chroot("d"));
    SHOW(write(open("unwritable", O_WRONLY | O_CREAT, 0), "x", 1));
}

static void times(void) {
    struct timespec set[2] = {{100, 5}, {200, 7}};
    TRY(utimensat(AT_FDCWD, "f", set, 0));
    set[0].tv_nsec = UTIME_OMIT, set[1].tv_sec = -300;
    TRY(futimens(open("f", O_RDONLY), set));
    SHOW(status("f").st_atim.tv_nsec);
    SHOW(status("f").st_mtime);
    set[1].tv_nsec = 1000000000;
    TRY(utimensat(AT_FDCWD, "f", set, 0));
    struct timeval coarse[2] = {{1, 2}, {3, 4}};
    TRY(syscall(SYS_utimes, "f", coarse));
    SHOW(status("f").st_mtim.tv_nsec);
    TRY(syscall(SYS_utime, ".", (long[]){8, 9}));
    SHOW(status(".").st_mtime);
    put("f", "new"), put("g", "");
    SHOW(status("f").st_mtime > 1000 && status(".").st_mtime > 1000);
}

static void extended_attributes(void) {
    char value[16] = "";
    TRY(getxattr("f", "user.a", value, sizeof value));
    TRY(setxattr("f", "user.a", "one", 3, XATTR_REPLACE));
    TRY(setxattr("f", "user.a", "one", 3, XATTR_CREATE));
    TRY(setxattr("f", "user.a", "two", 3, XATTR_CREATE));
    TRY(setxattr("f", "nowhere.a", "", 0, 0));
    TRY(setxattr("f", "trusted.a", "", 0, 0));
    TRY(setxattr("f", "", "", 0, 0));
    SHOW(getxattr("f", "user.a", NULL, 0));
    TRY(getxattr("f", "user.a", value, 2));
    SHOW(fgetxattr(open("f", O_RDONLY), "user.a", value, sizeof value));
    puts(value);
    TRY(getxattr("f", "system.posix_acl_access", value, sizeof value));
    TRY(removexattr("f", "user.a"));
    TRY(removexattr("f", "user.a"));
}

int main(void) {
    become_ordinary_user();
    umask(027);
    SHOW(umask(027));
    put("f", "four"), mkdir("masked", 0777);
    SHOW(status("f").st_mode);
    SHOW(status("masked").st_mode & 0777);
    SHOW(status("f").st_uid == getuid());
    struct statx extended;
    TRY(statx(AT_FDCWD, "f", 0, STATX_BASIC_STATS, &extended));
    SHOW(extended.stx_size);
    SHOW(extended.stx_ino == status("f").st_ino);
    TRY(statx(AT_FDCWD, "f", 0, STATX__RESERVED, &extended));
    struct statfs volume;
    SHOW(statfs("/proc", &volume) + volume.f_type);
    SHOW(statfs(".", &volume) + volume.f_namelen);
    permissions();
    times();
    extended_attributes();
}
