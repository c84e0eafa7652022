// Files that are sealed against growing. Include it after guest.h.
#include <sys/mman.h>

static inline int sealed_at(long size) {
    int fd = MUST(memfd_create("sealed", MFD_ALLOW_SEALING));
    MUST(ftruncate(fd, size)), MUST(fcntl(fd, F_ADD_SEALS, F_SEAL_GROW));
    return fd;
}

// Whether a write that passes the end fills the pages before it, as on Linux 6.1. Linux 7.3 refuses all of it.
static inline int checks_seal_by_page(void) {
    int fd = sealed_at(4096), is_short = pwrite(fd, "ab", 2, 4095) == 1;
    return close(fd), is_short;
}
