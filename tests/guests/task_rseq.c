// Restartable sequences: when the kernel rewrites a thread's area, aborts its sequence, or kills it for a bad one.
#include "task.h"

#include <linux/membarrier.h>
#include <sys/rseq.h>

// TCMalloc keeps such a flag in `cpu_id_start`.
#define MARK 0x80001234u

static volatile int stage;

static volatile struct rseq *area(void) { return __builtin_thread_pointer() + __rseq_offset; }
static void mark(void) { area()->cpu_id_start = MARK; }
static int is_rewritten(void) { return area()->cpu_id_start != MARK; }

static void pin(int thread) {
    cpu_set_t one = {0};
    CPU_SET(sched_getcpu(), &one);
    MUST(sched_setaffinity(thread, sizeof one, &one));
}

static void look(int number) { stage = is_rewritten(); }

static void *fence(void *unused) {
    while (stage != 1) usleep(1000);
    MUST(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED_RSEQ, 0, 0));
    stage = 2;
    return 0;
}

static void *answer(void *unused) {
    while (stage != 1) sched_yield();
    stage = 2;
    return 0;
}

static void *interrupt(void *thread) {
    while (stage != 1) usleep(1000);
    pthread_kill((pthread_t)thread, SIGUSR2);
    return 0;
}

static pthread_t begin(void *(*other)(void *)) {
    pthread_t thread;
    stage = 0;
    pthread_create(&thread, 0, other, (void *)pthread_self());
    return thread;
}

static int rewrites(void *(*other)(void *), int makes_calls) {
    pthread_t thread = begin(other);
    mark(), stage = 1;
    while (stage != 2)
        if (makes_calls) sched_yield();
    int result = is_rewritten();
    pthread_join(thread, 0);
    return result;
}

// Runs `inside` in a sequence that only an abort leaves. Returns whether the pointer to the sequence was cleared.
#define ABORTED(signature, inside) ({ \
    __asm__ volatile(".pushsection .data; .balign 32; 3: .long 0, 0; .quad 1f, 2f - 1f, 4f; .popsection\n" \
                     "5: lea 3b(%%rip), %%rax; mov %%rax, %0\n" \
                     "1: movl $1, %1; " inside "; 6: cmp %%rax, %0; je 6b; jmp 5b\n" \
                     "2: .long " #signature "; 4:" \
                     : "+m"(area()->rseq_cs), "=m"(stage) :: "rax", "cc", "memory"); \
    area()->rseq_cs == 0; })

static int aborts(void *(*other)(void *)) {
    pthread_t thread = begin(other);
    int result = ABORTED(0x53053053, "nop");
    stage = 1;
    pthread_join(thread, 0);
    return result;
}

static void nothing(int number) {}

static void events(void) {
    mark(), usleep(10000);
    SHOW(is_rewritten());

    signal(SIGUSR1, look);
    stage = 0, mark(), raise(SIGUSR1);
    SHOW(stage);

    mark();
    IN_CHILD(SHOW(is_rewritten()));

    int child = MUST(fork());
    if (!child) mark(), raise(SIGSTOP), _exit(is_rewritten());
    int status;
    MUST(waitpid(child, &status, WUNTRACED)), kill(child, SIGCONT), MUST(waitpid(child, &status, 0));
    SHOW(WEXITSTATUS(status));

    SHOW(rewrites(fence, 0));
    SHOW(rewrites(fence, 1));
    SHOW(aborts(fence));
    signal(SIGUSR2, nothing);
    SHOW(aborts(interrupt));
    // A fault is a signal too, and its handler returns to the abort address.
    signal(SIGILL, nothing);
    SHOW(ABORTED(0x53053053, "ud2"));

    // On one processor, another thread runs only in this one's place.
    pin(0);
    SHOW(rewrites(answer, 0));
    SHOW(rewrites(answer, 1));
    SHOW(aborts(answer));
    SHOW(area()->cpu_id_start == sched_getcpu() && area()->cpu_id == sched_getcpu());
}

static void bad_sequences(void) {
    sysv_signal(SIGILL, nothing);
    IN_CHILD(ABORTED(0x12345678, "ud2"));
    IN_CHILD(begin(answer), ABORTED(0x12345678, "nop"));
    IN_CHILD(area()->rseq_cs = 4096; __asm__ volatile("ud2"));
}

int main(void) {
    NEEDS(__rseq_size && !syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED_RSEQ, 0, 0));
    events();
    bad_sequences();
}
