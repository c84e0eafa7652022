// late_trouble stop|breed|hog MS: wakes often until then. Then it makes a call that stops the run, or forks without end, or
// fills shared memory, which can't be parked, and never pauses again.
#include <sys/mman.h>

#include "guest.h"

enum { BYTES = 400 << 20 };

int main(int, char **words) {
    for (long left_ms = atol(words[2]); left_ms > 0; left_ms -= 5) usleep(5000);
    if (!strcmp(words[1], "stop")) syscall(SYS_kexec_load + 1000);
    while (!strcmp(words[1], "breed"))
        if (fork() == 0) pause();
    volatile char *bytes = mmap(0, BYTES, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    for (long place = 0;; place = (place + 4096) % BYTES) bytes[place]++;
}
