// A member of a group of five at 11.0.0.1 and up. The hub sends to all the others, and each of those to the hub.
// Member 0 sends far more than any, but to a host that is no member. Usage: star INDEX HUB

#include <arpa/inet.h>
#include <stdlib.h>
#include <unistd.h>

static void send_to(int socket, int index) {
    struct sockaddr_in to = {AF_INET, htons(9), {htonl(0x0b000001 + index)}};
    sendto(socket, "x", 1, 0, (struct sockaddr *)&to, sizeof to);
}

int main(int count, char **words) {
    int me = atoi(words[1]), hub = atoi(words[count - 1]), own = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in any = {AF_INET, htons(9)};
    if (bind(own, (struct sockaddr *)&any, sizeof any)) return 1;
    for (;; usleep(20000)) {
        for (int other = 0; other < 5; other++)
            if (other != me && (me == hub || other == hub)) send_to(own, other);
        for (int more = 0; me == 0 && more < 8; more++) send_to(own, 100);
    }
}
