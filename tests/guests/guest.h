// What every conformance guest needs: a guest prints what it observes, and must print the same on
// Linux and inside Tidelock.
#pragma once

#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

// Calls that are newer than the C headers may be.
#ifndef SYS_futex_wake
#define SYS_futex_wake 454
#define SYS_futex_wait 455
#define SYS_futex_requeue 456
#endif

// Unbuffered, so that a fork repeats nothing and a crash loses nothing.
__attribute__((constructor)) static void unbuffer(void) { setvbuf(stdout, NULL, _IONBF, 0); }

static inline long report(const char *text, long result, int with_value) {
    int error = errno;
    if (result == -1) printf("%s: %s\n", text, strerrorname_np(error));
    else if (with_value) printf("%s = %ld\n", text, result);
    else printf("%s: ok\n", text);
    errno = error;
    return result;
}

static inline long must(const char *text, long result) {
    if (result == -1) report(text, result, 0), exit(1);
    return result;
}

// Prints the value of an expression, or the name of errno if it is -1.
#define SHOW(...) report(#__VA_ARGS__, (long)(__VA_ARGS__), 1)
// The same for a value that varies, such as an address: prints only whether the call worked.
#define TRY(...) report(#__VA_ARGS__, (long)(__VA_ARGS__), 0)
// For set-up: prints nothing, unless the call fails, which ends the guest.
#define MUST(...) must(#__VA_ARGS__, (long)(__VA_ARGS__))
// On a Linux where this is false, the guest's `.linux` file stands in for its output.
#define NEEDS(condition) ((condition) ? (void)0 : exit(77))

// Runs statements in a child process, and prints how it ended.
#define IN_CHILD(...) \
    do { \
        pid_t child_ = MUST(fork()); \
        if (child_ == 0) { \
            __VA_ARGS__; \
            _exit(0); \
        } \
        int status_; \
        MUST(waitpid(child_, &status_, 0)); \
        if (WIFSIGNALED(status_)) printf("child: SIG%s\n", sigabbrev_np(WTERMSIG(status_))); \
        else printf("child: exit %d\n", WEXITSTATUS(status_)); \
    } while (0)
