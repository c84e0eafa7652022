// A long, fixed sequence of random calls on a few names, so that they collide in every way.
#include "files.h"

static unsigned long state = 1;

static unsigned below(unsigned bound) {
    state = state * 6364136223846793005UL + 1442695040888963407UL;
    return (state >> 33) % bound;
}

// Links point only downwards, so that no path leaves the folder.
static void draw_path(char *path) {
    static const char *endings[] = {"/", "/."};
    int length = sprintf(path, "%c", 'a' + below(4));
    while (below(3) == 0) length += sprintf(path + length, "/%c", 'a' + below(3));
    if (below(10) == 0) strcat(path, endings[below(2)]);
}

static int ends_in_slash(const char *path) { return path[strlen(path) - 1] == '/'; }

static long describe(const char *path, int flags) {
    struct stat found;
    if (fstatat(AT_FDCWD, path, &found, flags)) return -1;
    // A folder's size and links depend on the file system.
    return found.st_mode + (S_ISDIR(found.st_mode) ? 0 : (found.st_nlink + found.st_size * 100) * 1000000);
}

static long use(int fd) {
    static char bytes[20000];
    if (fd < 0) return -1;
    unsigned offset = below(10000), length = below(10000);
    memset(bytes, below(256), length);
    long result = below(3) ? pwrite(fd, bytes, length, offset) : ftruncate(fd, offset);
    unsigned long hash = result < 0 ? errno : result;
    for (long at = 0, end = pread(fd, bytes, sizeof bytes, 0); at < end; at++) hash = hash * 31 + bytes[at];
    close(fd);
    return hash >> 1;
}

static long step(unsigned kind, const char *one, const char *other) {
    static const int flags[] = {O_CREAT, O_EXCL, O_TRUNC, O_APPEND, O_NOFOLLOW, O_DIRECTORY};
    static const int modes[] = {0700, 0700, 0700, 0700, 0700, 0500, 0600, 0300};
    int how = below(3);
    for (int i = 0; i < 6; i++) how |= below(4) ? 0 : flags[i];
    switch (kind) {
    case 0: return mkdir(one, 0700);
    case 1: return rmdir(one);
    case 2: return unlink(one);
    case 3: return symlink(other, one);
    case 4: return linkat(AT_FDCWD, one, AT_FDCWD, other, below(2) ? AT_SYMLINK_FOLLOW : 0);
    case 5: return renameat2(AT_FDCWD, one, AT_FDCWD, other, below(3));
    case 6: return chmod(one, modes[below(8)]);
    case 7: return truncate(one, below(9000));
    case 8: return describe(one, below(2) ? AT_SYMLINK_NOFOLLOW : 0);
    case 9: return access(one, below(8));
    default: return use(open(one, how & O_CREAT ? how & ~O_DIRECTORY : how, 0600));
    }
}

int main(void) {
    char one[200], other[200];
    become_ordinary_user();
    umask(0);
    for (int round = 0; round < 40; round++) {
        sprintf(one, "round%d", round);
        MUST(mkdir(one, 0700) + chdir(one));
        for (int i = 0; i < 300; i++) {
            unsigned kind = i < 30 ? 0 : below(12);
            draw_path(one), draw_path(other);
            long result = step(kind, one, other);
            // Versions of Linux differ in whether rename first objects to a final slash, or to one path
            // holding the other. Only those two are merged; files_names.c has each on its own.
            int is_either = errno == ENOTDIR || errno == ENOTEMPTY;
            int is_nested = *one == *other && (ends_in_slash(one) || ends_in_slash(other));
            if (kind == 5 && is_nested && is_either) errno = EINVAL;
            printf("%u %s %s: %ld %s\n", kind, one, other, result, result < 0 ? strerrorname_np(errno) : "");
        }
        MUST(chdir(".."));
    }
    // So that the folder can be removed.
    return system("chmod -R u+rwx .");
}
