// What the file system guests share.
#include "guest.h"

#include <dirent.h>
#include <sys/stat.h>

static inline void put(const char *path, const char *text) {
    int fd = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0644);
    if (write(fd, text, strlen(text)) < 0) perror(path);
    close(fd);
}

static inline void show(const char *path) {
    char text[256];
    int fd = open(path, O_RDONLY);
    long length = fd < 0 ? -1 : read(fd, text, sizeof text);
    if (length < 0) printf("%s: %s", path, strerrorname_np(errno));
    else printf("%s holds ", path);
    for (long i = 0; i < length; i++) putchar(text[i] ? text[i] : '.');
    putchar('\n');
    close(fd);
}

static inline struct stat status(const char *path) {
    struct stat status = {0};
    lstat(path, &status);
    return status;
}

static inline struct stat status_of(int fd) {
    struct stat status = {0};
    fstat(fd, &status);
    return status;
}

// Permissions bind everyone but root.
static inline void become_ordinary_user(void) {
    if (geteuid() != 0) return;
    if (chown(".", 65534, 65534) || setgid(65534) || setuid(65534)) exit(1);
}
