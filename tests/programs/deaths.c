// Dies in the way that its argument names. Each pair of ways shares its innermost frames.
#include <assert.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>

static void raise_again(int number) {
    signal(number, SIG_DFL);
    raise(number);
}

static void (*volatile nowhere)(void);
static volatile int *volatile nothing;

int main(int count, char **words) {
    sigaction(SIGSEGV, &(struct sigaction){.sa_handler = raise_again, .sa_flags = SA_NODEFER}, NULL);
    const char *way = words[1];
    assert(strcmp(way, "first") != 0);
    assert(strcmp(way, "second") != 0);
    if (!strcmp(way, "store")) *nothing = count;
    if (!strcmp(way, "load")) return *nothing;
    if (!strcmp(way, "call")) nowhere();
    if (!strcmp(way, "library")) return strlen((char *)nothing) > 1;
    return 0;
}
