// Which calls a handler interrupts, and which go on after it.
#include "task.h"
#include <linux/futex.h>
#include <poll.h>

static int ends[2], word;
static volatile int ticks;

// Lets every restartable call finish at the third tick.
static void tick(int signal, siginfo_t *info, void *context) {
    if (++ticks == 3) write(ends[1], "", 1), word = 1;
}

static void start_ticking(int flags) {
    handle(SIGALRM, tick, flags);
    ticks = flags ? 0 : 3;
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, 0);
}

int main(void) {
    char byte;
    struct timespec left;
    pipe(ends);
    start_ticking(0);
    SHOW(read(ends[0], &byte, 1));
    SHOW(syscall(SYS_futex, &word, FUTEX_WAIT, 0, 0));
    SHOW(pause());
    start_ticking(SA_RESTART);
    SHOW(read(ends[0], &byte, 1));
    SHOW(poll(0, 0, -1));
    SHOW(syscall(SYS_futex, &word, FUTEX_WAIT, 1, &(struct timespec){100}));
    SHOW(nanosleep(&(struct timespec){100}, &left)), SHOW(left.tv_sec > 50 && left.tv_sec < 101);
    if (fork() == 0) usleep(10000), _exit(0);
    SHOW(wait(0) > 0);
    alarm(0);

    // Stopping and continuing runs no handler, so the sleep goes on.
    int status;
    pid_t child = fork();
    if (child == 0) _exit(usleep(30000) || read(ends[0], &byte, 1) != 1);
    usleep(5000), kill(child, SIGSTOP), waitpid(child, 0, WUNTRACED), kill(child, SIGCONT);
    write(ends[1], "", 1), wait(&status), SHOW(status);
}
