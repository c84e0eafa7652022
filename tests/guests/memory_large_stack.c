// The main stack grows as far as its limit says, however high that is.
#include "guest.h"
#include <sys/resource.h>

static void reach(rlim_t limit_bytes, char *mebibytes) {
    struct rlimit limit;
    getrlimit(RLIMIT_STACK, &limit), limit.rlim_cur = limit_bytes;
    NEEDS(limit.rlim_max == RLIM_INFINITY);
    IN_CHILD(MUST(setrlimit(RLIMIT_STACK, &limit)), execl("/proc/self/exe", "guest", mebibytes, NULL));
}

int main(int count, char **arguments) {
    if (count > 1) {
        volatile char *deep = (char *)&count - (atol(arguments[1]) << 20) + (256 << 10);
        return *deep = 0;
    }
    setrlimit(RLIMIT_CORE, &(struct rlimit){0});
    reach(256 << 20, "256"), reach(1536 << 20, "1536"), reach(1536 << 20, "1537");
    reach(3L << 30, "3072"), reach(3L << 30, "3073"), reach(RLIM_INFINITY, "3072");
}
