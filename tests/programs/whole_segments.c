// Has a peer on loopback answer with three writes of six bytes, and prints the length of each read.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    bind(listener, (void *)&address, length);
    listen(listener, 1);
    getsockname(listener, (void *)&address, &length);
    connect(client, (void *)&address, length);
    int server = accept(listener, NULL, NULL);
    setsockopt(server, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);
    for (int round = 0; round < 200; round++) {
        for (int part = 0; part < 3; part++) write(server, "abcdef", 6);
        usleep(20000);
        char bytes[64];
        for (int got, left = 18; left > 0; left -= got) printf("%d\n", got = read(client, bytes, sizeof bytes));
    }
}
