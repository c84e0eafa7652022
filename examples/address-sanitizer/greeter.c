// A server with a bug: it makes room for a line's name, but not for the greeting around it.
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static void greet(int fd, const char *name) {
    char *greeting = malloc(strlen(name) + 1);
    write(fd, greeting, sprintf(greeting, "hello, %s", name));
    free(greeting);
}

int main(void) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 16)) return 2;
    for (;;) {
        char name[64] = "";
        int fd = accept(listener, NULL, NULL);
        if (read(fd, name, sizeof name - 1) > 0) greet(fd, name);
        close(fd);
    }
}
