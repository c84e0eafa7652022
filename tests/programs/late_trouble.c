// late_trouble stop|hog MS: wakes often until then, and then makes a call that stops the run, or takes a GiB of memory.
#include "guest.h"

int main(int, char **words) {
    for (long left_ms = atol(words[2]); left_ms > 0; left_ms -= 5) usleep(5000);
    if (!strcmp(words[1], "stop")) syscall(SYS_kexec_load + 1000);
    uint64_t state = 1, count = 1 << 27, *numbers = malloc(count * sizeof *numbers);
    // These don't compress.
    for (uint64_t index = 0; index < count; index++) numbers[index] = state = state * 6364136223846793005 + 1;
    return numbers[state % count] == 0;
}
