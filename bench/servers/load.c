// load HOST PORT NAME ROUNDS: stores and reads values over HTTP, and checks every answer.
// A few keys are far busier than the rest, and a few values far larger.
#define _GNU_SOURCE
#include <err.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { CONNECTIONS = 8, KEYS = 256, LARGEST_BYTES = 16384 };

// Each connection has keys of its own, so it knows what each of them holds.
struct connection {
    FILE *answers;
    unsigned versions[KEYS], key, is_reading;
};

static int value_of(unsigned key, unsigned version, char *value) {
    unsigned mixed = (key * 7919 + version) * 2654435761u;
    int length = LARGEST_BYTES / (1 + (mixed >> 24));
    memset(value, 'a' + mixed % 26, length);
    memcpy(value, &mixed, sizeof mixed);
    return length;
}

static FILE *dial(const char *host, const char *port) {
    struct addrinfo wanted = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM}, *server;
    if (getaddrinfo(host, port, &wanted, &server)) errx(1, "no address for %s", host);
    for (int attempt = 0; attempt < 300; attempt++) {
        int socket_fd = socket(AF_INET, SOCK_STREAM, 0);
        setsockopt(socket_fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
        if (!connect(socket_fd, server->ai_addr, server->ai_addrlen)) return fdopen(socket_fd, "r");
        close(socket_fd);
        usleep(100000);
    }
    err(1, "connect");
}

static void ask(struct connection *connection, const char *name, int number) {
    static char request[256 + LARGEST_BYTES], value[LARGEST_BYTES];
    unsigned key = connection->key = rand() % (KEYS >> rand() % 8);
    connection->is_reading = connection->versions[key] && rand() % 4;
    int length = connection->is_reading ? 0 : value_of(key, ++connection->versions[key], value);
    int head = sprintf(request, "%s /%.64s-%d-%u HTTP/1.1\r\nHost: store\r\nContent-Length: %d\r\n\r\n",
                       connection->is_reading ? "GET" : "PUT", name, number, key, length);
    memcpy(request + head, value, length);
    for (int sent = 0, more; sent < head + length; sent += more) {
        more = write(fileno(connection->answers), request + sent, head + length - sent);
        if (more < 0) err(1, "write");
    }
}

static void check_answer(struct connection *connection) {
    static char line[1024], body[LARGEST_BYTES], value[LARGEST_BYTES];
    size_t length = 0;
    if (!fgets(line, sizeof line, connection->answers) || line[9] != '2') errx(1, "refused: %s", line);
    while (fgets(line, sizeof line, connection->answers) && *line != '\r')
        if (!strncasecmp(line, "content-length:", 15)) length = atoi(line + 15);
    if (length > sizeof body || fread(body, 1, length, connection->answers) != length) errx(1, "bad body");
    if (!connection->is_reading) return;
    size_t expected = value_of(connection->key, connection->versions[connection->key], value);
    if (length != expected || memcmp(body, value, length)) errx(1, "key %u is wrong", connection->key);
}

int main(int count, char **arguments) {
    static struct connection connections[CONNECTIONS];
    if (count != 5) errx(2, "usage: load HOST PORT NAME ROUNDS");
    for (int number = 0; number < CONNECTIONS; number++)
        connections[number].answers = dial(arguments[1], arguments[2]);
    for (int round = atoi(arguments[4]); round > 0; round--) {
        for (int number = 0; number < CONNECTIONS; number++) ask(&connections[number], arguments[3], number);
        for (int number = 0; number < CONNECTIONS; number++) check_answer(&connections[number]);
    }
}
