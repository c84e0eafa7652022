// A program's own seccomp filters.
#include "task.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>

#define FILTER(flags, ...) \
    add_filter(flags, (struct sock_filter[]){__VA_ARGS__}, sizeof((struct sock_filter[]){__VA_ARGS__}) / 8)
#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define RETURN(verdict) BPF_STMT(BPF_RET | BPF_K, verdict)

static long add_filter(int flags, struct sock_filter *code, int length) {
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &(struct sock_fprog){length, code});
}

static void on_getppid(int flags, int verdict) {
    MUST(FILTER(flags, LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getppid, 0, 1), RETURN(verdict), RETURN(SECCOMP_RET_ALLOW)));
}

static void trapped(int signal, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    SHOW(info->si_code), SHOW(info->si_errno), SHOW(info->si_syscall), SHOW(info->si_arch), SHOW(registers[REG_RAX]);
    SHOW(info->si_call_addr == (void *)registers[REG_RIP]);
    registers[REG_RAX] = 77;
}

static int ends[2];

static void *ask_later(void *unused) {
    read(ends[0], &(char){0}, 1);
    SHOW(syscall(SYS_getppid));
    return 0;
}

static void in_other_thread(int verdict) {
    pthread_t thread;
    pipe(ends), pthread_create(&thread, 0, ask_later, 0);
    on_getppid(SECCOMP_FILTER_FLAG_TSYNC, verdict);
    write(ends[1], "", 1), pthread_join(thread, 0);
}

int main(void) {
    MUST(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
    SHOW(FILTER(0, LOAD(nr)));
    SHOW(FILTER(0, BPF_JUMP(BPF_JMP | BPF_JEQ, 0, 1, 0), RETURN(SECCOMP_RET_ALLOW)));
    SHOW(FILTER(0, BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 64), RETURN(SECCOMP_RET_ALLOW)));
    SHOW(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_LOG, 0));
    SHOW(syscall(SYS_seccomp, SECCOMP_GET_ACTION_AVAIL, 0, &(unsigned){SECCOMP_RET_LOG}));
    IN_CHILD(on_getppid(0, SECCOMP_RET_ERRNO | EDOM), on_getppid(0, SECCOMP_RET_LOG); IN_CHILD(SHOW(syscall(SYS_getppid))));
    IN_CHILD(on_getppid(0, SECCOMP_RET_ERRNO), SHOW(syscall(SYS_getppid)), SHOW(prctl(PR_GET_SECCOMP)));
    IN_CHILD(handle(SIGSYS, trapped, 0), on_getppid(0, SECCOMP_RET_TRAP | 9), SHOW(syscall(SYS_getppid)));
    IN_CHILD(in_other_thread(SECCOMP_RET_TRACE));
    IN_CHILD(in_other_thread(SECCOMP_RET_KILL_THREAD));
    IN_CHILD(in_other_thread(SECCOMP_RET_KILL_PROCESS));

    // A filter sees a read of the clock unless the vDSO answers it.
    struct timespec now;
    IN_CHILD(FILTER(0, LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_clock_gettime, 1, 0), RETURN(SECCOMP_RET_ALLOW),
                    RETURN(SECCOMP_RET_ERRNO | EDOM));
             SHOW(syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &now)), SHOW(clock_gettime(CLOCK_MONOTONIC_COARSE, &now)),
             SHOW(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now)));

    struct seccomp_notif_sizes sizes;
    SHOW(syscall(SYS_seccomp, SECCOMP_GET_NOTIF_SIZES, 0, &sizes));
    SHOW(sizes.seccomp_notif), SHOW(sizes.seccomp_notif_resp), SHOW(sizes.seccomp_data);

    // getpgid(n) fails with errno 3 n + 1.
    MUST(FILTER(0, LOAD(nr), BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getpgid, 1, 0), RETURN(SECCOMP_RET_ALLOW), LOAD(args[0]),
                BPF_STMT(BPF_ST, 5), BPF_STMT(BPF_ALU | BPF_LSH, 1), BPF_STMT(BPF_LDX | BPF_MEM, 5),
                BPF_STMT(BPF_ALU | BPF_ADD | BPF_X, 0), BPF_STMT(BPF_ALU | BPF_ADD, SECCOMP_RET_ERRNO | 1),
                BPF_STMT(BPF_RET | BPF_A, 0)));
    SHOW(getpgid(4));
}
