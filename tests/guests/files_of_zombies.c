// What /proc shows an ordinary user of a process that has ended. Its files are root's from then on.
#include "entries.h"
#include "task.h"

// Linux 7.3 lets a zombie's user open them still.
static int are_zombies_closed(void) {
    pid_t child = MUST(fork());
    if (child == 0) _exit(0);
    MUST(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT));
    int is_closed = open(entry(child, "io"), O_RDONLY) < 0 && errno == EACCES;
    return wait(0), is_closed;
}

static void ended(void) {
    EACH(name, "cmdline environ maps smaps status cgroup io mounts net/dev auxv uid_map coredump_filter fdinfo/0 cwd") {
        int ends[2];
        MUST(pipe(ends));
        pid_t child = MUST(fork());
        if (child == 0) close(ends[1]), _exit(read(ends[0], text, 1));
        int early = MUST(open(entry(child, name), O_RDONLY));
        close(ends[1]), MUST(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT));
        int late = open(path, O_RDONLY);
        printf("%s: of a zombie %s", name, outcome(late < 0 ? -1 : read(late, text, 9)));
        wait(0), printf(", reaped %s\n", outcome(read(early, text, 9)));
    }
}

int main(void) {
    become_ordinary_user(), prctl(PR_SET_DUMPABLE, 1);
    NEEDS(are_zombies_closed());
    ended();
}
