// Does random things, drawn from the run's seed, in several threads and processes, and never ends.
// What each thread does next depends on all that it has seen, so that any difference grows.
//   random_threads HOSTS HAS_AVX512 SPINS
#include <sys/random.h>
#include <ucontext.h>

#include "random_threads/calls.h"
#include "random_threads/spins.h"
#include "random_threads/vectors.h"

static void start_a_child(void);

static void (*const actions[])(void) = {
    spin, compute, hold_vectors, hold_vectors, nap, nap, move_epoch_on, wait_for_epoch, watch_the_clock,
    watch_the_clock, poll_with_calls, set_a_timer, wait_for_a_timer, read_cpu_time, send_a_signal, mask_a_signal,
    speak, speak, hear, hear, use_a_file, touch_a_guarded_page, start_a_child,
};

static void act(void) {
    ANY(actions)();
    state += history;
    if (!draw(4)) dprintf(1, "%d %016lx\n", gettid(), history);
}

// The registers show where a spinner was parked. The flags are left out: some are undefined.
static void on_signal(int signal, siginfo_t *info, void *context) {
    mcontext_t *interrupted = &((ucontext_t *)context)->uc_mcontext;
    see_bytes(interrupted->gregs, (REG_RIP + 1) * sizeof(greg_t));
    see_bytes(interrupted->fpregs, sizeof *interrupted->fpregs);
    spoil_vectors();
    if (signal == SIGUSR2 || signal == SIGPROF) shared->epoch++;
    if (signal == SIGSEGV && mprotect((void *)((long)info->si_addr & -4096), 4096, PROT_READ | PROT_WRITE))
        require(0, "a stray pointer"), _exit(1);
}

static void *act_briefly(void *seed) {
    state = (uint64_t)seed;
    for (long left = draw(6); left > 0; left--) act();
    return (void *)history;
}

static void start_a_child(void) {
    if (shared->children_left-- <= 0) return;
    void *seed = (void *)draw(-1), *result;
    pthread_t thread;
    pid_t child = 0;
    switch (draw(3)) {
    case 0: pthread_create(&thread, 0, act_briefly, seed), pthread_join(thread, &result), see((uint64_t)result); return;
    case 1: if (!(child = _Fork())) _exit((long)act_briefly(seed)); break;
    case 2: if (!(child = vfork())) execl("/proc/self/exe", "random_threads", NULL), _exit(1); break;
    }
    int status = 0;
    see(waitpid(child, &status, 0)), see(status);
}

static _Noreturn void *act_for_ever(void *seed) {
    for (state = (uint64_t)seed;;) act();
}

int main(int count, char **arguments) {
    if (count == 1) return now_ns();
    hosts = atoi(arguments[1]), has_avx512 = atoi(arguments[2]);
    MUST(getrandom(&state, sizeof state, 0));
    shared = (void *)MUST(mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    shared->spins_left = atoi(arguments[3]);
    shared->children_left = draw(5);
    open_channels();
    static const int handled[] = {SIGUSR1, SIGUSR2, SIGALRM, SIGVTALRM, SIGPROF, SIGSEGV};
    for (size_t index = 0; index < COUNT(handled); index++) {
        struct sigaction action = {.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO | draw(2) * SA_RESTART};
        MUST(sigaction(handled[index], &action, 0));
    }
    long place = draw(3);
    while (place > 0 && MUST(fork()) > 0) place--, state = draw(-1);
    shared->processes[place] = getpid();
    for (long more = draw(3); more > 0; more--) pthread_create(&(pthread_t){0}, 0, act_for_ever, (void *)draw(-1));
    act_for_ever((void *)draw(-1));
}
