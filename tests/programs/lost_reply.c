// With no argument, an echo server. Otherwise its client, which waits so many seconds for a reply, or with 0 for ever.
#include <arpa/inet.h>
#include <stdlib.h>
#include <unistd.h>

int main(int count, char **words) {
    int udp = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in peer = {AF_INET, htons(7000)};
    socklen_t size = sizeof peer;
    char byte = 0;
    if (count == 1) bind(udp, (void *)&peer, size);
    while (count == 1) {
        recvfrom(udp, &byte, 1, 0, (void *)&peer, &size);
        sendto(udp, &byte, 1, 0, (void *)&peer, size);
    }
    peer.sin_addr.s_addr = inet_addr("12.0.0.2");
    struct timeval patience = {atoi(words[1])};
    setsockopt(udp, SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
    for (int replies = 0; replies < 10; usleep(100000)) {
        sendto(udp, &byte, 1, 0, (void *)&peer, size);
        replies += recv(udp, &byte, 1, 0) == 1;
    }
}
