// Reads "hello" from a pipe into a buffer that a ring knows of. Without an argument that comes from a ring
// of buffers which the kernel has allocated, as Linux can from 6.4 on. With one it is a fixed buffer,
// to whose pages something has happened since.
#include "io_uring.h"
#include <sys/uio.h>

int main(int count, char **arguments) {
    Ring ring = open_ring(4, 0);
    int ends[2], both = PROT_READ | PROT_WRITE, anonymous = MAP_PRIVATE | MAP_ANONYMOUS;
    char *text = mmap(NULL, 8192, both, anonymous, -1, 0);
    pipe(ends);
    if (count == 1) {
        struct { uint64_t address; uint32_t entries; uint16_t group, flags; uint64_t reserved[3]; } request = {0, 8, 5, 1};
        MUST(enroll(&ring, 22 /* IORING_REGISTER_PBUF_RING */, &request, 1));
        struct buffer { char *address; uint32_t length; uint16_t id, tail; };
        *(struct buffer *)MUST(mmap(NULL, 128, both, MAP_SHARED, ring.fd, 0x80000000L | 5 << 16)) = (struct buffer){text, 9, 0, 1};
        QUEUE(&ring, 1, READ, .fd = ends[0], .off = -1, .flags = IOSQE_BUFFER_SELECT, .buf_group = 5);
    } else {
        MUST(enroll(&ring, IORING_REGISTER_BUFFERS, &(struct iovec){text, 4096}, 1));
        if (!strcmp(arguments[1], "neighbour")) munmap(text + 4096, 4096);
        if (!strcmp(arguments[1], "fork")) IN_CHILD(munmap(text, 4096));
        if (!strcmp(arguments[1], "over")) mmap(text, 4096, both, anonymous | MAP_FIXED, -1, 0);
        if (!strcmp(arguments[1], "protected")) mprotect(text, 4096, PROT_READ);
        if (!strcmp(arguments[1], "moved")) mremap(text, 4096, 65536, MREMAP_MAYMOVE);
        QUEUE(&ring, 1, READ_FIXED, .fd = ends[0], .off = -1, .addr = AT(text), .len = 9), submit(&ring);
        if (!strcmp(arguments[1], "discarded")) madvise(text, 4096, MADV_DONTNEED);
    }
    write(ends[1], "hello", 5), expect(&ring, "read", 1), puts(text);
}
