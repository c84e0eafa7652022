// Does what a sanitizer reports, or copies another program's reports line by line and gives up.
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static volatile int count = INT_MAX;

int main(int argument_count, char **arguments) {
    if (strcmp(arguments[1], "overflow") == 0) {
        count += argument_count;
    } else if (strcmp(arguments[1], "freed") == 0) {
        char *volatile freed = malloc(1);
        free(freed);
        count = *freed;
    } else {
        FILE *from = fopen("/scenario/old.log", "r"), *to = fopen("copy", "w");
        for (char line[256]; fgets(line, sizeof line, from); fflush(to)) fputs(line, to);
        _exit(1);
    }
    sleep(99);
}
