// A member of a cluster that detects failures as SWIM does: every period it pings a random peer over
// UDP, and answers the pings of others. Nobody fails here, so every ping must get its answer in time.
//   gossip FIRST_ADDRESS MEMBERS
#include <arpa/inet.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/random.h>
#include <time.h>

enum { PORT = 7946, PERIOD_MS = 40, ALL_ARE_UP_MS = 200, RUMOURS = 16 };

struct message {
    uint32_t is_answer, sequence;
    uint32_t rumours[RUMOURS];
};

static long now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void send_to(int end, const struct message *message, const struct sockaddr_in *peer) {
    if (sendto(end, message, sizeof *message, 0, (void *)peer, sizeof *peer) != sizeof *message) abort();
}

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    uint32_t first = ntohl(inet_addr(argv[1])), members = atoi(argv[2]), seed, answered = 0;
    struct sockaddr_in peer = {.sin_family = AF_INET, .sin_port = htons(PORT)};
    int end = socket(AF_INET, SOCK_DGRAM, 0);
    if (bind(end, (void *)&peer, sizeof peer) || getrandom(&seed, sizeof seed, 0) != sizeof seed) abort();

    struct message own = {0}, heard;
    for (long next_ping = now_ms() + ALL_ARE_UP_MS;;) {
        long wait_ms = next_ping - now_ms();
        if (wait_ms > 0 && poll(&(struct pollfd){end, POLLIN, 0}, 1, wait_ms) > 0) {
            socklen_t length = sizeof peer;
            if (recvfrom(end, &heard, sizeof heard, 0, (void *)&peer, &length) != sizeof heard) abort();
            for (int i = 0; i < RUMOURS; i++)
                if (heard.rumours[i] > own.rumours[i]) own.rumours[i] = heard.rumours[i];
            if (heard.is_answer) answered = heard.sequence;
            else heard.is_answer = 1, send_to(end, &heard, &peer);
        } else {
            if (answered != own.sequence++) abort();
            own.rumours[rand_r(&seed) % RUMOURS]++;
            // Hosts' addresses skip those that end in 0 or 255.
            uint32_t member = rand_r(&seed) % members;
            peer.sin_addr.s_addr = htonl(first + member / 254 * 256 + member % 254);
            send_to(end, &own, &peer);
            next_ping += PERIOD_MS;
        }
    }
}
