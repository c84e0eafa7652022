// Syncs in every way at 1 s, while syncs fail, and says who is told of that at 3 s, when they work.
#include <fcntl.h>
#include <sys/mman.h>

#include "guest.h"

static char page[4096];

static void say(long result) { printf(" %s", result < 0 ? strerrorname_np(errno) : "ok"); }

static int create(const char *name, int flags) { return MUST(open(name, O_RDWR | O_CREAT | flags, 0600)); }

static char *map(int file) {
    MUST(pwrite(file, page, sizeof page, 0));
    return mmap(NULL, sizeof page, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
}

int main(void) {
    int log = create("log", O_DSYNC), one = create("one", 0), two = create("two", 0), other = create("two", 0);
    char *own = map(one), *others = map(other);
    close(other);

    sleep(1);
    say(write(log, page, sizeof page));
    printf(" at %ld", lseek(log, 0, SEEK_CUR));
    own[0] = 1;
    say(msync(own, sizeof page, MS_SYNC));
    say(fsync(two));

    sleep(2);
    printf(" |");
    say(fsync(one));
    say(msync(others, sizeof page, MS_SYNC));
    say(msync(others, sizeof page, MS_SYNC));
}
