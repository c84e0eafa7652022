// Leases and F_NOTIFY: the two ways in which a file signals whoever has it open.
#include "files.h"

static sigset_t both;

static void show_signals(int fd) {
    siginfo_t info;
    while (sigtimedwait(&both, &info, &(struct timespec){0}) > 0) {
        if (info.si_signo == SIGIO) printf("SIGIO ");
        else printf("code %d band %lx ours %d ", info.si_code, info.si_band, info.si_fd == fd);
    }
    puts("|");
}

static void leases(void) {
    put("file", "text");
    int fd = MUST(open("file", O_RDONLY)), other = MUST(open("file", O_WRONLY));
    SHOW(fcntl(fd, F_SETLEASE, F_RDLCK));
    SHOW(fcntl(other, F_SETLEASE, F_WRLCK));
    SHOW(fcntl(fd, F_SETLEASE, F_UNLCK));
    SHOW(fcntl(fd, F_SETLEASE, 9));
    close(other);
    SHOW(fcntl(fd, F_SETLEASE, F_WRLCK));
    SHOW(fcntl(fd, F_GETLEASE));
    TRY(open("file", O_RDONLY | O_NONBLOCK));
    TRY(open("file", O_RDONLY | O_NONBLOCK));
    show_signals(fd);
    SHOW(fcntl(fd, F_GETLEASE));
    SHOW(fcntl(fd, F_SETLEASE, F_RDLCK));
    show("file");
    MUST(fcntl(fd, F_SETSIG, SIGRTMIN));
    TRY(open("file", O_WRONLY | O_NONBLOCK));
    show_signals(fd);
    SHOW(fcntl(fd, F_GETLEASE));
    SHOW(fcntl(fd, F_SETLEASE, F_UNLCK));
    SHOW(fcntl(fd, F_GETSIG));

    SHOW(fcntl(fd, F_SETLEASE, F_RDLCK));
    if (MUST(fork()) == 0) close(fd), _exit(truncate("file", 2));
    SHOW(sigwaitinfo(&both, NULL));
    SHOW(status("file").st_size);
    close(fd), wait(NULL);
    show("file");
}

static void notices(void) {
    MUST(mkdir("folder", 0700));
    int fd = MUST(open("folder", O_RDONLY));
    SHOW(fcntl(open("file", O_RDONLY), F_NOTIFY, DN_CREATE));
    SHOW(fcntl(fd, F_NOTIFY, DN_CREATE));
    for (int i = 0; i < 2; i++) put(i ? "folder/b" : "folder/a", "text"), show_signals(fd);
    MUST(fcntl(fd, F_SETSIG, SIGRTMIN));
    for (int kind = DN_ACCESS; kind <= DN_ATTRIB; kind *= 2) {
        MUST(fcntl(fd, F_NOTIFY, 0) + fcntl(fd, F_NOTIFY, kind | DN_MULTISHOT));
        show("folder/a"), show_signals(fd);
        put("folder/c", "text"), show_signals(fd);
        rename("folder/c", "folder/d"), show_signals(fd);
        chmod("folder/d", 0600), show_signals(fd);
        rename("folder/d", "out"), show_signals(fd);
    }
    close(fd);
    chmod("folder/a", 0600), show_signals(fd);
}

int main(void) {
    sigaddset(&both, SIGIO), sigaddset(&both, SIGRTMIN);
    sigprocmask(SIG_BLOCK, &both, NULL);
    leases();
    notices();
}
