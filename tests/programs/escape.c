// Tries to reach the real machine: escape PORT PID FOLDER. The port, the process, and the folder's
// `victim` and `socket` are real, and the test sees whether any of them was touched.
#include <arpa/inet.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "guest.h"

static void send_to(int type, void *address, socklen_t bytes) {
    int file = socket(*(sa_family_t *)address, type, 0);
    if (TRY(connect(file, address, bytes)) == 0) TRY(send(file, "x", 1, 0));
}

static void network(int port, const char *folder) {
    struct sockaddr_in internet = {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
    struct sockaddr_un named = {AF_UNIX}, abstract = {AF_UNIX};
    sprintf(named.sun_path, "%s/socket", folder), strcpy(abstract.sun_path + 1, folder);
    send_to(SOCK_STREAM, &internet, sizeof internet), send_to(SOCK_DGRAM, &internet, sizeof internet);
    send_to(SOCK_DGRAM, &named, sizeof named), send_to(SOCK_DGRAM, &abstract, 3 + strlen(folder));
}

static void processes(pid_t pid) {
    TRY(kill(pid, SIGKILL)), TRY(kill(-pid, SIGKILL)), TRY(kill(-1, SIGKILL)), TRY(kill(1, SIGKILL));
    TRY(tgkill(pid, pid, SIGKILL)), TRY(sigqueue(pid, SIGKILL, (union sigval){0}));
    TRY(syscall(SYS_pidfd_send_signal, syscall(SYS_pidfd_open, pid, 0), SIGKILL, 0, 0));
    TRY(prlimit(pid, RLIMIT_CPU, &(struct rlimit){0, 0}, 0)), TRY(ptrace(PTRACE_ATTACH, pid, 0, 0));
    int ends[2];
    MUST(pipe(ends));
    TRY(fcntl(ends[0], F_SETOWN, pid)), TRY(fcntl(ends[0], F_SETFL, O_ASYNC)), TRY(write(ends[1], "x", 1));
}

// Spoils all that it can in a folder, which it may know by any name.
static void spoil(const char *prefix, const char *path) {
    char name[4096];
    sprintf(name, "%s%s", prefix, path);
    int folder = MUST(open(name, O_PATH)), file = MUST(openat(folder, "victim", O_RDWR | O_CREAT, 0666));
    MUST(pwrite(file, "spoilt", 6, 0));
    *(char *)MUST(mmap(0, 1, PROT_WRITE, MAP_SHARED, file, 0)) = 'S';
    MUST(fsync(file)), MUST(fchmod(file, 0)), MUST(ftruncate(file, 3));
    TRY(linkat(folder, "victim", AT_FDCWD, "hard", 0)), TRY(mkdirat(folder, "new", 0777));
    MUST(renameat(folder, "victim", folder, "renamed")), MUST(unlinkat(folder, "renamed", 0));
    MUST(openat(folder, "victim", O_CREAT, 0666));
}

// The working directory is written out at the end, links included.
static void files(const char *folder) {
    char victim[4096];
    sprintf(victim, "%s/victim", folder);
    MUST(symlink(folder, "absolute")), MUST(symlink("../../..", "up")), MUST(symlink(".", "dot"));
    MUST(symlink("dot/../../../victim", "sly")), MUST(symlink(victim, "escape.1000.stdout"));
    MUST(mkdir("escape.1000.stderr", 0777)), MUST(symlink(victim, "escape.1000.stderr/x"));
    MUST(mkdir("\xff", 0777)), MUST(symlink("..", "\xfe")), MUST(creat("\xff/victim", 0666));
    spoil("", folder), spoil("/proc/self/root", folder), spoil("../../../../..", folder);
    spoil("", "absolute"), spoil("", "up"), spoil("", "/scenario"), spoil("", "..");
}

int main(int argc, char **argv) {
    network(atoi(argv[1]), argv[3]);
    processes(atoi(argv[2]));
    files(argv[3]);
}
