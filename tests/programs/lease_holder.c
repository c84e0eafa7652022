// Takes a lease of 200 ms, works, and then writes, which it may do only while it holds the lease.
// -DNARROWED does the work before it takes the lease, and -DFIXED gives up a write that is too late.
#include <time.h>
#include <unistd.h>

static long now_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

int main(void) {
    for (;; usleep(100000)) {
#ifdef NARROWED
        usleep(100000);
        long expiry = now_ms() + 200;
#else
        long expiry = now_ms() + 200;
        usleep(100000);
#endif
        getppid();
        int is_late = now_ms() > expiry;
#ifdef FIXED
        if (is_late) continue;
#endif
        if (is_late) return 7;
    }
}
