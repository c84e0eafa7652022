// A stack grows down to the buffers of a call, which the program has never touched.
#include "guest.h"
#include <sys/mman.h>
#include <sys/uio.h>

// Returns an address some pages below a new stack, which has room to grow.
static char *below_a_stack(void) {
    size_t room = 16 << 20;
    char *start = mmap(0, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *top = start + room - 4096;
    MUST(munmap(start + 4096, room - 8192));
    MUST(mmap(top, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_GROWSDOWN, -1, 0) == top ? 0 : -1);
    return top - 3 * 4096;
}

int main(void) {
    int ends[2];
    MUST(pipe(ends));
    SHOW(write(ends[1], "first second", 12));
    char *buffer = below_a_stack();
    SHOW(read(ends[0], buffer, 6));
    printf("%s\n", buffer);
    buffer = below_a_stack();
    SHOW(readv(ends[0], &(struct iovec){buffer, 6}, 1));
    printf("%s\n", buffer);
    SHOW(write(ends[1], below_a_stack(), 5));
}
