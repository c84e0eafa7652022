// What a second thread does while the first is blocked. Each returns -1 and sets errno if it fails.
#pragma once

#include "calls.h"

// Those of the present case.
static const struct object *object;
static const struct call *call;

struct disturbance {
    const char *name;
    int (*act)(void);
    // Whether it makes sense for the case that has been set up. If there is none, it always does.
    bool (*applies)(void);
};

static bool has_fd(void) { return s->fd >= 0; }
static bool has_second(void) { return s->second >= 0 && !s->child; }
static bool has_peer(void) { return s->peer >= 0; }
static bool is_socket(void) { return object->offers & SOCKET; }
static bool can_give(void) { return object->give; }
static bool can_remove(void) { return object->remove; }
static bool hands_off(void) { return object->offers & HANDOFF; }

// Tidelock stops by name at a `splice` from a Unix stream that has a low-water mark.
static bool can_reconfigure(void) { return object->reconfigure && !(object->reconfigure == raise_low_water && call->make == call_splice_from); }

// Each piece of a long `sendfile` heeds the flag anew, and whether one then finds room is a race.
static bool heeds_flag_surely(void) { return has_fd() && !(call->make == call_sendfile && s->length == BIG); }

static int nothing(void) { return 0; }
static int close_fd(void) { return close(s->fd); }
static int close_second(void) { return close(s->second); }
static int close_peer(void) { int peer = s->peer; return s->peer = -1, close(peer); }
static int replace_fd(void) { return dup2(IDLE_FD, s->fd); }
static int make_nonblocking(void) { return fcntl(s->fd, F_SETFL, O_NONBLOCK); }
static int shut_reading(void) { return shutdown(s->fd, SHUT_RD); }
static int shut_writing(void) { return shutdown(s->fd, SHUT_WR); }

static int overwrite_arguments(void) {
    memset(&s->arguments, 0xff, sizeof s->arguments);
    FD_ZERO(&s->arguments.set);
    return 0;
}

static int reconfigure(void) { return object->reconfigure(); }
static int remove_object(void) { return object->remove(); }
static int signal_caller(int number) { return syscall(SYS_tgkill, s->pid, s->caller, number); }
static int signal_plainly(void) { return signal_caller(SIGUSR1); }
static int signal_with_restart(void) { return signal_caller(SIGALRM); }
static int signal_ignored(void) { return signal_caller(SIGWINCH); }

// A call that will return a descriptor has chosen its number.
static int open_another(void) {
    int fd = dup(IDLE_FD);
    return close(fd), fd;
}

// The waiter has what was given, so it can't be seen in the object, or be lost with it.
static int give_and_remove(void) {
    object->give();
    int left = object->observe();
    if (object->remove) object->remove();
    return left;
}

// Another process stops this one, does something once both threads have stopped, and continues it.
static int while_stopped(int (*act)(void)) {
    pid_t helper = MUST(fork());
    if (helper == 0) {
        if (s->fd >= 0) close(s->fd);
        kill(s->pid, SIGSTOP);
        UNTIL(state_in(s->main_stat) == 'T' && state_in(s->caller_stat) == 'T');
        act(), flush_loopback();
        if (object->observe) printf(" sees %d", object->observe());
        _exit(kill(s->pid, SIGCONT));
    }
    return waitpid(helper, NULL, 0) == helper ? 0 : -1;
}

static int give(void) { return object->give(); }
static int stop(void) { return while_stopped(nothing); }
static int stop_and_give(void) { return while_stopped(give); }
static int stop_and_signal(void) { return while_stopped(signal_plainly); }

static const struct disturbance disturbances[] = {
    // In the short round only these three come second.
    {"nothing", nothing},
    {"stop", stop},
    {"signal_with_restart", signal_with_restart},

    {"signal", signal_plainly},
    {"ignored_signal", signal_ignored},
    {"stop_and_give", stop_and_give, can_give},
    {"stop_and_signal", stop_and_signal},
    {"close", close_fd, has_fd},
    {"replace", replace_fd, has_fd},
    {"close_second", close_second, has_second},
    {"close_peer", close_peer, has_peer},
    {"open_another", open_another},
    {"nonblocking", make_nonblocking, heeds_flag_surely},
    {"timeouts", set_timeouts, is_socket},
    {"shut_reading", shut_reading, is_socket},
    {"shut_writing", shut_writing, is_socket},
    {"overwrite_arguments", overwrite_arguments},
    {"reconfigure", reconfigure, can_reconfigure},
    {"remove", remove_object, can_remove},
    {"give_and_remove", give_and_remove, hands_off},
};
