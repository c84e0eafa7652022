// Prints ids by every way that shows one. It must print the same as the first process of any namespace.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t mutex;

static void *hold(void *unused) {
    char link[64] = "";
    readlink("/proc/thread-self", link, sizeof link - 1);
    printf("thread %d at %s locks: %d\n", gettid(), link, pthread_mutex_lock(&mutex));
    return unused;
}

static void show_file(const char *path) {
    char line[256];
    FILE *file = fopen(path, "r");
    while (fgets(line, sizeof line, file))
        if (!strncmp(line, "Pid:", 4) || !strncmp(line, "PPid:", 5) || !strncmp(line, "Tgid:", 5)) fputs(line, stdout);
    fclose(file);
}

static void list_processes(void) {
    DIR *proc = opendir("/proc");
    for (struct dirent *entry; (entry = readdir(proc));)
        if (entry->d_name[0] <= '9' && entry->d_name[0] >= '0') printf("%s ", entry->d_name);
    closedir(proc);
    puts("are listed");
}

int main(void) {
    setvbuf(stdout, NULL, _IONBF, 0);
    printf("%d %d, child of %d, in %d and %d\n", getpid(), gettid(), getppid(), getpgrp(), getsid(0));
    printf("unkillable: %d %d %d\n", kill(1, SIGKILL), raise(SIGKILL), raise(SIGTERM));
    printf("alone: %d\n", kill(-1, 0) ? errno : 0);
    printf("no other: %d %d\n", kill(1000, 0) ? errno : 0, access("/proc/1000", F_OK));
    show_file("/proc/1/status");

    pthread_mutexattr_t kind;
    pthread_mutexattr_init(&kind);
    pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
    pthread_mutexattr_setprotocol(&kind, PTHREAD_PRIO_INHERIT);
    pthread_mutex_init(&mutex, &kind);
    pthread_t thread;
    pthread_create(&thread, NULL, hold, NULL);
    pthread_join(thread, NULL);
    printf("its owner died: %d\n", pthread_mutex_lock(&mutex) == EOWNERDEAD);

    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGUSR1);
    sigprocmask(SIG_BLOCK, &signals, NULL);
    int pair[2], file = open("lock", O_RDWR | O_CREAT, 0600);
    socketpair(AF_UNIX, SOCK_STREAM, 0, pair);
    struct flock lock = {.l_type = F_WRLCK};
    fcntl(file, F_SETLK, &lock);
    pid_t child = fork();
    if (!child) {
        struct ucred peer;
        socklen_t bytes = sizeof peer;
        getsockopt(pair[0], SOL_SOCKET, SO_PEERCRED, &peer, &bytes);
        fcntl(file, F_GETLK, &lock);
        printf("%d, child of %d, sees peer %d and locker %d\n", getpid(), getppid(), peer.pid, lock.l_pid);
        printf("a session: %d\n", setsid());
        sigqueue(1, SIGUSR1, (union sigval){0});
        if (fork()) _exit(3);
        read(pair[0], &bytes, 1);
        printf("%d is now a child of %d, in %d\n", getpid(), getppid(), getsid(0));
        _exit(0);
    }
    struct signalfd_siginfo sent;
    read(signalfd(-1, &signals, 0), &sent, sizeof sent);
    siginfo_t ended;
    waitid(P_PIDFD, syscall(SYS_pidfd_open, child, 0), &ended, WEXITED);
    printf("%d signalled as %d and ended as %d\n", child, sent.ssi_pid, ended.si_pid);
    list_processes();
    show_file("/proc/4/status");
    clockid_t clock;
    printf("its clock: %d, and its group: %d\n", clock_getcpuclockid(4, &clock), kill(-3, 0));
    write(pair[1], "", 1);
    printf("reaped %d\n", wait(NULL));
    list_processes();
}
