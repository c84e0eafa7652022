// Path resolution: links, dots, trailing slashes, folder descriptors, openat2.
#include "files.h"
#include <linux/openat2.h>

static int open2(int folder, const char *path, int flags, int resolve) {
    struct open_how how = {.flags = flags, .resolve = resolve};
    return syscall(SYS_openat2, folder, path, &how, sizeof how);
}

int main(void) {
    char buffer[5000];
    mkdir("d", 0755), mkdir("d/e", 0755), put("d/f", "f");
    TRY(symlink("d/f", "to_f"));
    TRY(symlink("d/e", "to_e"));
    TRY(symlink("gone", "dangling"));
    TRY(symlink("loop", "loop"));
    TRY(symlink("/f", "d/absolute"));
    TRY(symlink("d/f/", "slashed"));
    TRY(symlink("", "empty"));
    TRY(symlink("x", "new/"));
    const char *paths[] = {"", "d//f", "d/f/", "d/f/.", "d/f/..", "d/./e/../f", "to_e/../f", "to_e/", "to_f/",
                           "dangling", "dangling/", "loop", "loop/x", "gone/..", "slashed", "/..", "d/"};
    for (unsigned i = 0; i < sizeof paths / sizeof *paths; i++) {
        struct stat unused;
        printf("'%s'\n", paths[i]);
        TRY(stat(paths[i], &unused));
        TRY(lstat(paths[i], &unused));
        SHOW(readlink(paths[i], buffer, 100));
        TRY(open(paths[i], O_RDONLY | O_NOFOLLOW));
        TRY(open(paths[i], O_RDONLY | O_DIRECTORY));
        TRY(open(paths[i], O_RDONLY | O_CREAT | O_EXCL, 0644));
        TRY(mkdir(paths[i], 0755));
    }
    TRY(open("dangling", O_WRONLY | O_CREAT, 0644));
    TRY(access("gone", F_OK));
    TRY(open("fresh/", O_WRONLY | O_CREAT, 0644));
    TRY(open("d", O_RDONLY | O_CREAT, 0644));
    TRY(open("d", O_WRONLY));
    SHOW(readlink("to_f", buffer, 2));
    SHOW(syscall(SYS_readlink, "to_f", buffer, 0));
    memset(buffer, 'a', sizeof buffer);
    buffer[4999] = 0;
    TRY(access(buffer, F_OK));
    buffer[256] = 0;
    TRY(access(buffer, F_OK));
    buffer[255] = 0;
    TRY(mkdir(buffer, 0755));

    int d = open("d", O_PATH), f = open("d/f", O_RDONLY), link = open("to_f", O_PATH | O_NOFOLLOW);
    struct stat found;
    TRY(openat(d, "f", O_RDONLY));
    TRY(openat(f, "f", O_RDONLY));
    TRY(openat(999, "f", O_RDONLY));
    TRY(openat(999, "/", O_RDONLY));
    TRY(fstatat(f, "", &found, 0));
    TRY(fstatat(f, "", &found, AT_EMPTY_PATH));
    TRY(fstatat(d, "f", &found, 0x40000));
    SHOW(S_ISLNK(status_of(link).st_mode));
    SHOW(readlinkat(link, "", buffer, 100));
    SHOW(readlinkat(f, "", buffer, 100));
    TRY(read(link, buffer, 1));
    TRY(fchmod(d, 0755));
    TRY(open2(d, "e/../f", O_RDONLY, RESOLVE_BENEATH));
    TRY(open2(d, "../d/f", O_RDONLY, RESOLVE_BENEATH));
    TRY(open2(d, "absolute", O_RDONLY, RESOLVE_BENEATH));
    TRY(open2(d, "absolute", O_RDONLY, RESOLVE_IN_ROOT));
    TRY(open2(d, "/../../f", O_RDONLY, RESOLVE_IN_ROOT));
    TRY(open2(AT_FDCWD, "to_f", O_RDONLY, RESOLVE_NO_SYMLINKS));
    TRY(open2(AT_FDCWD, "/proc/self/cwd", O_RDONLY, RESOLVE_NO_MAGICLINKS));
    TRY(open2(AT_FDCWD, "/proc/self", O_RDONLY, RESOLVE_NO_XDEV));
    TRY(open2(d, "f", O_RDONLY, RESOLVE_BENEATH | RESOLVE_IN_ROOT));
    TRY(open2(d, "f", O_PATH | O_RDWR, 0));

    TRY(chdir("d/f"));
    TRY(chdir("to_e"));
    puts(strrchr(getcwd(buffer, sizeof buffer), '/'));
    TRY(syscall(SYS_getcwd, buffer, 2));
    TRY(rename("../e", "../moved"));
    puts(strrchr(getcwd(buffer, sizeof buffer), '/'));
    TRY(rmdir("../moved"));
    TRY(syscall(SYS_getcwd, buffer, sizeof buffer));
    TRY(open("x", O_WRONLY | O_CREAT, 0644));
    TRY(fchdir(f));
    TRY(fchdir(d));
    show("f");
}
