// Does random things, drawn from the run's seed, in several threads and processes, and never ends.
// What each thread does next depends on all that it has seen, so that any difference grows.
//   random_threads HOSTS HAS_AVX512 IS_COUNTED SPINS
#include <sys/random.h>
#include <ucontext.h>

#include "random_threads/calls.h"
#include "random_threads/rings.h"
#include "random_threads/spins.h"
#include "random_threads/vectors.h"

// A further argument forbids it, so that the host can stay packed.
static int may_fork;

static void start_a_child(void), spin_for_a_helper(void);

// Signal frames and the dynamic linker's saved registers are left there.
static void read_the_old_stack(void) {
    char *top;
    __asm__("mov %%rsp, %0" : "=r"(top));
    see_bytes(top - 4096, 4096);
}

static void (*const actions[])(void) = {
    spin_for_a_helper, spin, compute, hold_vectors, hold_vectors, nap, nap, move_epoch_on, wait_for_epoch, watch_the_clock,
    watch_the_clock, poll_with_calls, set_a_timer, wait_for_a_timer, read_cpu_time, send_a_signal, mask_a_signal,
    speak, speak, hear, hear, use_a_file, touch_a_guarded_page, start_a_child, save_vectors, change_rounding,
    read_the_old_stack, use_a_ring, use_a_ring,
};

// A host has only some of the actions, as bits here, so that on some hosts any two meet often.
static uint64_t repertoire;

static void act(void) {
    uint64_t choice = draw(COUNT(actions));
    if (repertoire >> choice & 1) actions[choice]();
    else if (draw(4)) return;
    else nap();
    state += history;
    if (!draw(4)) dprintf(1, "%d %016lx\n", gettid(), history);
}

// The registers show where a spinner was parked.
static void on_signal(int signal, siginfo_t *info, void *context) {
    // A handler inherits the check of alignment.
    __asm__ volatile("sub $128, %%rsp; pushf; btrq $18, (%%rsp); popf; add $128, %%rsp" :);
    mcontext_t *interrupted = &((ucontext_t *)context)->uc_mcontext;
    see_bytes(interrupted->gregs, (REG_EFL + 1) * sizeof(greg_t));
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

// Waking up and going straight to the next action, it is the first thread to run after the spinner is parked.
static void *help(void *seed) {
    static void (*const waits[])(void) = {watch_the_clock, watch_the_clock, poll_with_calls, hear, compute, act};
    state = (uint64_t)seed;
    usleep(draw(60));
    ANY(waits)();
    shared->epoch++;
    return (void *)history;
}

static void spin_for_a_helper(void) {
    pthread_t helper;
    void *result;
    if (shared->spins_left <= 0 || pthread_create(&helper, 0, help, (void *)draw(-1))) return;
    spin();
    pthread_join(helper, &result), see((uint64_t)result);
}

// A further argument forbids it, so that the host can stay packed.
static int may_fork;

static void start_a_child(void) {
    if (shared->children_left-- <= 0) return;
    void *seed = (void *)draw(-1), *result;
    pthread_t thread;
    pid_t child = 0;
    switch (draw(3) * may_fork) {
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
    hosts = atoi(arguments[1]), has_avx512 = atoi(arguments[2]), is_counted = atoi(arguments[3]);
    may_fork = count == 5;
    MUST(getrandom(&state, sizeof state, 0));
    shared = (void *)MUST(mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    shared->spins_left = atoi(arguments[4]);
    shared->children_left = draw(5);
    repertoire = -1;
    for (long halvings = draw(3); halvings > 0; halvings--) repertoire &= draw(-1);
    // Most hosts have the first action.
    repertoire |= draw(4) > 0;
    open_channels();
    static const int handled[] = {SIGUSR1, SIGUSR2, SIGALRM, SIGVTALRM, SIGPROF, SIGSEGV};
    for (size_t index = 0; index < COUNT(handled); index++) {
        struct sigaction action = {.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO | draw(2) * SA_RESTART};
        MUST(sigaction(handled[index], &action, 0));
    }
    // A linked write looks up its descriptor late, when that may have become a broken stream's.
    MUST(sigaction(SIGPIPE, &(struct sigaction){.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO}, 0));
    long is_crowded = draw(3) > 0, place = is_crowded * draw(3) * may_fork;
    while (place > 0 && MUST(fork()) > 0) place--, state = draw(-1);
    shared->processes[place] = getpid();
    for (long more = is_crowded * draw(3); more > 0; more--) pthread_create(&(pthread_t){0}, 0, act_for_ever, (void *)draw(-1));
    act_for_ever((void *)draw(-1));
}
