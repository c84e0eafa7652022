// The made-up files: what programs rely on in /proc, /sys and /dev.
#include "files.h"
#include <sys/mman.h>
#include <sys/sysinfo.h>
#include <sys/sysmacros.h>

static char text[1 << 16];

static char *slurp(const char *path) {
    int fd = open(path, O_RDONLY);
    long length = 0;
    for (long more; (more = read(fd, text + length, sizeof text - 1 - length)) > 0;) length += more;
    text[length] = 0;
    close(fd);
    return text;
}

static long field(const char *path, const char *name) {
    char *found = strstr(slurp(path), name);
    return found ? atol(found + strlen(name)) : -1;
}

static void devices(void) {
    char bytes[4] = "xxx";
    const char *names[] = {"/dev/null", "/dev/zero", "/dev/full", "/dev/random", "/dev/urandom"};
    for (int i = 0; i < 5; i++) {
        int fd = open(names[i], O_RDWR | O_TRUNC);
        printf("%s %o %d:%d\n", names[i], status_of(fd).st_mode, major(status_of(fd).st_rdev), minor(status_of(fd).st_rdev));
        VALUE(read(fd, bytes, 3));
        VALUE(write(fd, bytes, 3));
        VALUE(isatty(fd));
    }
    VALUE(*(char *)mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, open("/dev/zero", O_RDONLY), 0));
}

static void descriptors(void) {
    int ends[2];
    if (pipe(ends)) exit(1);
    dup2(ends[0], 40), dup2(ends[1], 41);
    put("/dev/fd/41", "through a pipe");
    show("/proc/self/fd/40");
    VALUE(readlink("/proc/self/fd/40", text, 100) > 0 && !strncmp(text, "pipe:[", 6));
    VALUE(S_ISFIFO(status_of(40).st_mode));
    VALUE(status_of(40).st_ino == status_of(41).st_ino);
    TRY(access("/proc/self/fd/42", F_OK));
    put("f", "0123456789");
    dup2(open("f", O_RDONLY), 42), lseek(42, 7, SEEK_SET);
    VALUE(field("/proc/self/fdinfo/42", "pos:"));
    DIR *folder = opendir("/proc/self/fd");
    int seen = 0;
    for (struct dirent *entry; (entry = readdir(folder));) seen += atoi(entry->d_name) / 10 == 4;
    VALUE(seen);
}

int main(int count, char **arguments) {
    devices();
    descriptors();
    VALUE(atoi(slurp("/proc/self/stat")) == getpid());
    int fields = 1;
    for (char *next = strrchr(text, ')'); *next; next++) fields += *next == ' ';
    VALUE(fields);
    VALUE(field("/proc/self/status", "\nPPid:") == getppid());
    VALUE(field("/proc/thread-self/status", "\nThreads:"));
    VALUE(field("/proc/self/status", "\nVmRSS:") > 0);
    VALUE(strcmp(slurp("/proc/self/cmdline"), arguments[0]) + count);
    VALUE(strstr(slurp("/proc/self/maps"), "[stack]\n") != NULL);
    VALUE(strstr(slurp("/proc/self/limits"), "Max open files") != NULL);
    VALUE(strncmp(slurp("/proc/self/exe"), "\177ELF", 4));
    show("/proc/self/cwd/f");
    VALUE(status("/proc/self/task").st_nlink);
    VALUE(status("/proc/self/status").st_size);
    VALUE(field("/proc/meminfo", "MemTotal:") > 0);
    VALUE(field("/proc/sys/net/core/somaxconn", "") > 0);
    VALUE(get_nprocs() > 0 && get_nprocs_conf() > 0);
    VALUE(strlen(slurp("/proc/sys/kernel/random/uuid")));
    show("/proc/sys/kernel/ostype");
    show("/sys/class/net/lo/address");
    TRY(mkdir("/proc/new", 0755));
    TRY(access("/proc/0", F_OK));
}
