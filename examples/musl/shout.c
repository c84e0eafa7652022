// A server that sends each line back in capitals, and a client that checks the answers.
#include <ctype.h>
#include <err.h>
#include <netdb.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define PORT "7000"

// With no host, a socket that is bound; with one, a socket that is connected to it.
static int open_socket(const char *host) {
    struct addrinfo *found, hints = {.ai_socktype = SOCK_STREAM, .ai_flags = host ? 0 : AI_PASSIVE};
    hints.ai_family = AF_INET;
    if (getaddrinfo(host, PORT, &hints, &found) != 0) errx(1, "no address");
    int fd = socket(found->ai_family, found->ai_socktype, 0);
    if ((host ? connect : bind)(fd, found->ai_addr, found->ai_addrlen) != 0) err(1, "socket");
    freeaddrinfo(found);
    return fd;
}

static void *answer(void *stream) {
    char line[64], *end;
    while (fgets(line, sizeof line, stream)) {
        for (end = line; *end; end++) *end = toupper(*end);
        if (write(fileno(stream), line, end - line) < 0) break;
    }
    fclose(stream);
    return NULL;
}

static void serve(void) {
    int listener = open_socket(NULL);
    listen(listener, 16);
    for (pthread_t thread;; pthread_detach(thread))
        pthread_create(&thread, NULL, answer, fdopen(accept(listener, NULL, NULL), "r"));
}

static void ask(const char *host) {
    int right = 0;
    for (int number = 0; number < 20; number++) {
        char line[64], expected[64];
        FILE *stream = fdopen(open_socket(host), "r");
        dprintf(fileno(stream), "line %d\n", number);
        sprintf(expected, "LINE %d\n", number);
        right += fgets(line, sizeof line, stream) && strcmp(line, expected) == 0;
        fclose(stream);
    }
    printf("%d lines came back in capitals\n", right);
}

int main(int count, char **arguments) {
    if (count > 2) ask(arguments[2]);
    else serve();
}
