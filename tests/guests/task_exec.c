// clone, vfork and exec: what is shared, what is kept and what is reset.
#include "task.h"
#include <linux/sched.h>
#include <spawn.h>

static char *self, stack[65536] __attribute__((aligned(16)));
static volatile int shared;

static void ignore(int signal) {}
static int set_shared(void *unused) { return shared = 5; }
static int open_one(void *unused) { return dup2(1, 40); }
static void *exec_from_thread(void *unused) { return (void *)(long)execl(self, self, "leader", NULL); }
static void *outlive_main(void *main) { pthread_join((pthread_t)main, 0), _exit(9); }

static int after_exec(const char *what) {
    sigset_t set;
    struct itimerval timer;
    char name[16];
    if (!strcmp(what, "leader")) return gettid() == getpid();
    if (!strcmp(what, "environment")) return atoi(getenv("ANSWER"));
    SEE(signal(SIGUSR1, SIG_DFL) == SIG_DFL), SEE(signal(SIGUSR2, SIG_DFL) == SIG_IGN);
    sigpending(&set), SEE(sigismember(&set, SIGTERM));
    getitimer(ITIMER_REAL, &timer), SEE(timer.it_value.tv_sec > 0);
    SEE(fcntl(20, F_GETFD)), SEE(fcntl(21, F_GETFD));
    prctl(PR_GET_NAME, name), SEE(strcmp(name, "before") != 0);
    return 0;
}

int main(int count, char **arguments) {
    if (count > 1) return after_exec(arguments[1]);
    self = arguments[0];
    int status;
    pthread_t thread;
    char *asking[] = {self, "environment", 0}, *environment[] = {"ANSWER=42", 0};
    SEE(execl("missing", "missing", NULL));
    SEE(execl(".", ".", NULL));
    SEE(syscall(SYS_execve, self, 1, 0));
    IN_CHILD("state", {
        signal(SIGUSR1, ignore), signal(SIGUSR2, SIG_IGN);
        mask(SIG_BLOCK, SIGTERM), raise(SIGTERM), alarm(100), prctl(PR_SET_NAME, "before");
        dup2(1, 20), dup3(1, 21, O_CLOEXEC);
        execl(self, self, "state", NULL);
    });
    IN_CHILD("fexecve", fexecve(open(self, O_RDONLY | O_CLOEXEC), asking, environment));
    IN_CHILD("exec from a thread", pthread_create(&thread, 0, exec_from_thread, 0), pause());
    IN_CHILD("main thread leaves", pthread_create(&thread, 0, outlive_main, (void *)pthread_self()), pthread_exit(0));

    if (vfork() == 0) usleep(1000), shared = 1, _exit(2);
    SEE(shared), wait(&status), SEE(status);
    pid_t child;
    SEE(posix_spawn(&child, "missing", 0, 0, asking, environment));
    SEE(posix_spawn(&child, self, 0, 0, asking, environment)), wait(&status), SEE(status);
    SEE(system("exit 4"));

    child = clone(set_shared, stack + sizeof stack, CLONE_VM, 0);
    SEE(waitpid(child, &status, 0));
    SEE(waitpid(child, &status, __WCLONE) == child), SEE(status), SEE(shared);
    clone(open_one, stack + sizeof stack, CLONE_FILES | SIGCHLD, 0), wait(0), SEE(fcntl(40, F_GETFD));
    SEE(clone(open_one, stack + sizeof stack, CLONE_THREAD, 0));
    SEE(clone(open_one, stack + sizeof stack, CLONE_SIGHAND, 0));

    int pidfd = -1, in_parent = 0, in_child = 0;
    struct clone_args request = {CLONE_PIDFD | CLONE_PARENT_SETTID | CLONE_CHILD_SETTID, (uintptr_t)&pidfd,
                                 (uintptr_t)&in_child, (uintptr_t)&in_parent, SIGCHLD};
    SEE(syscall(SYS_clone3, &request, 8));
    if ((child = syscall(SYS_clone3, &request, sizeof request)) == 0) _exit(in_child == gettid() && !in_parent);
    SEE(in_parent == child && in_child == 0 && pidfd > 2), wait(&status), SEE(status);
}
