// MREMAP_DONTUNMAP leaves the old range mapped, also if it shows a file that the host was installed with.
#include "guest.h"

#include <sys/mman.h>

int main(void) {
    char *old = (char *)MUST(mmap(NULL, 8192, PROT_READ, MAP_PRIVATE, open("/bin/sh", O_RDONLY), 0));
    char *new = (char *)MUST(mremap(old, 8192, 8192, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, NULL));
    SHOW(memcmp(old, new, 8192));
    SHOW(mprotect(old, 8192, PROT_READ | PROT_WRITE));
    SHOW(++old[1] - new[1]);
}
