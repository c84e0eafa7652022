// For every object that can be waited for and every call that can wait for it, one thread blocks,
// and another disturbs it in one or two ways and then gives it what it waits for. Each case prints
// a line, which must be the same on Linux and inside Tidelock.
//
//     blocked_calls                     lists the objects
//     blocked_calls OBJECT short|full   runs one object's cases; `full` has every pair of disturbances
#include "blocked/disturbances.h"

static void count_signal(int number) { (void)number, s->signals_handled++; }

static void *make_call(void *unused) {
    s->caller = gettid();
    s->caller_stat = MUST(open("/proc/thread-self/stat", O_RDONLY));
    int syscall_fd = open("/proc/thread-self/syscall", O_RDONLY);
    dup2(syscall_fd, SYSCALL_FD), close(syscall_fd);
    s->has_begun = true;
    s->result = call->make(), s->error = errno;
    s->has_returned = true;
    for (;;) pause();
    return unused;
}

static void set_up_process(void) {
    sigset_t awaited = only(SIGUSR2);
    sigprocmask(SIG_BLOCK, &awaited, NULL);
    sigaction(SIGUSR1, &(struct sigaction){.sa_handler = count_signal}, NULL);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = count_signal, .sa_flags = SA_RESTART}, NULL);
    signal(SIGPIPE, SIG_IGN), signal(SIGIO, SIG_IGN);
    cpu_set_t one = {0};
    CPU_SET(sched_getcpu(), &one);
    MUST(sched_setaffinity(0, sizeof one, &one));

    int idle[2];
    close_range(3, ~0u, 0);
    MUST(pipe(idle)), MUST(dup2(idle[0], IDLE_FD));
    s->main_stat = MUST(open("/proc/thread-self/stat", O_RDONLY));
    s->echo = bound("127.0.0.1", SOCK_DGRAM);
    struct address own = name_of(s->echo);
    MUST(connect(s->echo, ADDRESS(own)));
}

// Prints how the call stands, and what the other end sees. Returns whether the call has returned.
static bool show_progress(void) {
    bool is_over = has_returned();
    if (!is_over) printf(" blocked");
    else if (s->result < 0) printf(" %s", strerrorname_np(s->error));
    else if (s->child && s->result == s->child) printf(" = child");
    // How much a buffer holds is each kernel's own matter.
    else if (s->result > 1000 && s->result < BIG) printf(" = part");
    else printf(" = %ld", s->result);
    flush_loopback();
    short hang_ups = events_of(s->peer, POLLRDHUP);
    // TCP's FIN travels behind its data, and when a call returns, any amount of that may be left.
    if (hang_ups && !(is_over && object->give == drain_tcp)) printf(" (peer %#x)", hang_ups);
    return is_over;
}

static bool disturb(const struct disturbance *disturbance) {
    printf(" | %s", disturbance->name);
    int result = disturbance->act();
    if (result) result == -1 ? printf(" fails with %s,", strerrorname_np(errno)) : printf(" gives %d,", result);
    return show_progress();
}

static bool applies(const struct disturbance *it) { return !it->applies || it->applies(); }

// The exit status of a case whose second disturbance is never reached.
enum { ENDED_BY_FIRST = 7 };

static int run_case(const struct disturbance *first, const struct disturbance *second) {
    s->pid = getpid(), s->fd = s->second = s->peer = -1, s->length = 8;
    set_up_process();
    if (object->set_up) object->set_up();
    // So that nothing which is opened in passing gets its number once it has been closed.
    if (has_fd()) MUST(dup2(s->fd, CALL_FD)), close(s->fd), s->fd = CALL_FD;
    prepare_arguments(object->offers);
    if (call->prepare) call->prepare();
    if (!applies(first)) return ENDED_BY_FIRST;
    if (!applies(second)) return 0;

    printf("%s %s:", object->name, call->name);
    MUST(-!!pthread_create(&(pthread_t){0}, NULL, make_call, NULL));
    bool has_ended_early = show_progress() || disturb(first);
    if (!has_ended_early && (second->act == nothing || !disturb(second)) && object->give) {
        printf(" | give");
        UNTIL(!object->give() || has_returned());
        show_progress();
    }
    printf(" | %d handled, received %02x%02x", s->signals_handled, s->received[0], s->received[1]);
    if (s->arguments.poll.revents) printf(", revents %#hx", s->arguments.poll.revents);
    if (object->observe) printf(", object %d", object->observe());
    puts("");
    return has_ended_early ? ENDED_BY_FIRST : 0;
}

// Each case has a process of its own. Returns its exit status.
static int in_own_process(const struct disturbance *first, const struct disturbance *second) {
    memset(s, 0, sizeof *s);
    pid_t pid = MUST(fork());
    if (pid == 0) _exit(run_case(first, second));
    int status;
    MUST(waitpid(pid, &status, 0));
    if (object->remove == remove_semaphore || object->remove == remove_queue) object->remove();
    unlink("path");
    if (status != 0 && status != ENDED_BY_FIRST << 8) printf("the case ended with status %#x\n", status), exit(1);
    return status >> 8;
}

int main(int count, char **words) {
    s = mmap(NULL, sizeof *s, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (object = objects; object < objects + COUNT(objects); object++) {
        if (count < 3) puts(object->name);
        else if (!strcmp(object->name, words[1])) break;
    }
    if (count < 3) return 0;
    size_t seconds = strcmp(words[2], "full") ? 3 : COUNT(disturbances);
    for (call = calls; call < calls + COUNT(calls); call++) {
        if (call->needs & ~object->offers) continue;
        for (size_t first = 0; first < COUNT(disturbances); first++)
            for (size_t second = 0; second < (first ? seconds : 1); second++)
                if (in_own_process(&disturbances[first], &disturbances[second]) == ENDED_BY_FIRST) break;
    }
}
