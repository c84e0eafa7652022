// flock, POSIX record locks and open-file-description locks.
#include "files.h"
#include <sys/file.h>

static int lock(int fd, int command, int type, long start, long length) {
    return fcntl(fd, command, &(struct flock){.l_type = type, .l_start = start, .l_len = length});
}

static void probe(int fd, int type, long start) {
    struct flock found = {.l_type = type, .l_start = start, .l_len = 1};
    fcntl(fd, F_OFD_GETLK, &found);
    printf("at %ld: type %d, %ld+%ld, mine %d\n", start, found.l_type, found.l_start, found.l_len, found.l_pid == getpid());
}

int main(void) {
    put("f", "0123456789");
    int a = open("f", O_RDWR), b = open("f", O_RDWR), reader = open("f", O_RDONLY);
    TRY(flock(a, LOCK_SH));
    TRY(flock(b, LOCK_SH));
    TRY(flock(b, LOCK_EX | LOCK_NB));
    TRY(flock(dup(a), LOCK_UN));
    TRY(flock(b, LOCK_EX | LOCK_NB));
    TRY(flock(a, 0));

    TRY(lock(reader, F_SETLK, F_WRLCK, 0, 0));
    TRY(lock(a, F_SETLK, F_WRLCK, -1, 0));
    TRY(lock(a, F_SETLK, F_WRLCK, 0, 100));
    TRY(lock(b, F_SETLK, F_RDLCK, 40, 10));
    TRY(lock(a, F_SETLK, F_WRLCK, 100, 0));
    TRY(lock(a, F_SETLK, F_UNLCK, 20, -10));
    for (int start = 5; start < 70; start += 10) probe(b, F_WRLCK, start);
    probe(b, F_RDLCK, 45);
    TRY(lock(a, F_OFD_SETLK, F_RDLCK, 0, 1));
    close(reader);
    probe(b, F_WRLCK, 5);

    TRY(lock(a, F_OFD_SETLK, F_WRLCK, 5, 1));
    TRY(lock(b, F_OFD_SETLK, F_RDLCK, 5, 1));
    TRY(lock(a, F_SETLK, F_WRLCK, 0, 1));
    int ready[2];
    char byte;
    if (pipe(ready)) return 1;
    if (fork() == 0) {
        close(b);
        TRY(lock(a, F_SETLK, F_WRLCK, 0, 1));
        TRY(lock(a, F_SETLK, F_WRLCK, 1, 1));
        if (write(ready[1], "", 1) != 1) return 1;
        _exit(lock(a, F_SETLKW, F_WRLCK, 0, 1) || flock(a, LOCK_EX));
    }
    int outcome = read(ready[0], &byte, 1);
    usleep(10000);
    close(b);
    wait(&outcome);
    SHOW(outcome);
    TRY(lock(a, F_SETLK, F_WRLCK, 0, 2));
}
