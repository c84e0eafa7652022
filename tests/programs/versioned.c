// A server whose second version can't start again after a kill, unless it is FIXED. With an argument it prints its version.
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

int main(int count, char **arguments) {
    volatile int balance[VERSION] = { 100 * VERSION };
    if (count > 1) return printf("%d\n", VERSION) < 0;
    int lock = VERSION == 2 && !FIXED ? open("lock", O_CREAT | O_EXCL, 0600) : 0;
    assert(lock >= 0);
    for (;; sleep(1)) dprintf(1, "balance %d\n", balance[0]);
}
