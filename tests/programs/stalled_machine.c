// stalled_machine: as a guest, works in short stretches.
// stalled_machine COMMAND...: runs the command. The exact CPU clock of each of its guests jumps by a second, with no tick, as
// it does when a virtual machine stalls.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <time.h>

#include "guest.h"

enum { READS_BEFORE_STALL = 20, MAX_PIDS = 1 << 22 };

static void work(void) {
    for (int round = 0; round < 400; round++) {
        for (volatile int count = 0; count < 2000000; count++) {}
        usleep(500000);
    }
}

static void run_traced(char **command) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clock_gettime, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, CLOCK_THREAD_CPUTIME_ID, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRACE),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    ptrace(PTRACE_TRACEME, 0, 0, 0);
    raise(SIGSTOP);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){sizeof rules / sizeof *rules, rules});
    execv(command[0], command);
    exit(127);
}

// The engine's threads read that clock too, and belong to the process `engine`.
static int is_guest(pid_t task, pid_t engine) { return syscall(SYS_tgkill, engine, task, 0) != 0; }

static void add_stall(pid_t task) {
    static unsigned char reads[MAX_PIDS];
    if (reads[task] < READS_BEFORE_STALL) {
        if (++reads[task] < READS_BEFORE_STALL) return;
        fputs("the machine has stalled\n", stderr);
    }
    struct user_regs_struct registers;
    ptrace(PTRACE_GETREGS, task, 0, &registers);
    ptrace(PTRACE_POKEDATA, task, registers.rsi, ptrace(PTRACE_PEEKDATA, task, registers.rsi, 0) + 1);
}

int main(int count, char **words) {
    if (count == 1) return work(), 0;
    pid_t engine = fork();
    if (engine == 0) run_traced(words + 1);
    int status;
    waitpid(engine, &status, 0);
    ptrace(PTRACE_SETOPTIONS, engine, 0,
           PTRACE_O_TRACESECCOMP | PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE | PTRACE_O_TRACEFORK | PTRACE_O_TRACEVFORK |
               PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL);
    ptrace(PTRACE_CONT, engine, 0, 0);
    for (pid_t task; (task = waitpid(-1, &status, __WALL)) > 0;) {
        if (!WIFSTOPPED(status)) {
            if (task == engine) return WIFEXITED(status) ? WEXITSTATUS(status) : 126;
            continue;
        }
        int event = status >> 16, signal = WSTOPSIG(status), has_read = signal == (SIGTRAP | 0x80);
        if (has_read) add_stall(task);
        int will_read = event == PTRACE_EVENT_SECCOMP && is_guest(task, engine);
        ptrace(will_read ? PTRACE_SYSCALL : PTRACE_CONT, task, 0, event || has_read || signal == SIGSTOP ? 0 : signal);
    }
    return 125;
}
