/* Small bugs whose causes are known, for the tools that look for causes. Each fails with status 7. */
#include <arpa/inet.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static int udp;
static struct sockaddr_in peer = {AF_INET};

static void listen_here(void) { bind(udp, (void *)&peer, sizeof peer); }
static void send_byte(char byte) { sendto(udp, &byte, 1, 0, (void *)&peer, sizeof peer); }

/* -1 if none comes in time. */
static int receive_byte(int timeout_ms) {
    char byte;
    if (!poll(&(struct pollfd){udp, POLLIN}, 1, timeout_ms)) return -1;
    recvfrom(udp, &byte, 1, 0, (void *)&peer, &(socklen_t){sizeof peer});
    return byte;
}

int main(int count, char **words) {
    time_t started = time(0);
    udp = socket(AF_INET, SOCK_DGRAM, 0);
    peer.sin_port = htons(9);
    if (!strcmp(words[1], "answer")) {
        /* It is broken for good once its clock has gone back. */
        listen_here();
        for (char is_broken = 0; receive_byte(15000) >= 0;) send_byte(is_broken |= time(0) < started);
    } else if (!strcmp(words[1], "ask")) {
        inet_pton(AF_INET, words[2], &peer.sin_addr);
        for (int round = 0; round < 5; round++) {
            sleep(5);
            send_byte('?');
            if (receive_byte(500) == 1) return 7;
        }
    } else if (!strcmp(words[1], "race")) {
        listen_here();
        if (receive_byte(-1) == 'b') return 7;
    } else if (!strcmp(words[1], "race-briefly")) {
        listen_here();
        if (poll(&(struct pollfd){udp, POLLIN}, 1, 2500) && write(1, "woken\n", 6) && receive_byte(0) == 'b') return 7;
    } else if (!strcmp(words[1], "in-order")) {
        listen_here();
        for (int last = 0, byte; (byte = receive_byte(5000)) >= 0; last = byte)
            if (byte < last) return 7;
    } else if (!strcmp(words[1], "count")) {
        /* Sends every other number from this one on, each at so many tenths of a second. */
        inet_pton(AF_INET, words[3], &peer.sin_addr);
        usleep(atoi(words[2]) * 100000);
        for (int number = atoi(words[2]); number < 60; number += 2) send_byte(number), usleep(200000);
    } else if (!strcmp(words[1], "bind-late")) {
        usleep(atoi(words[2]) * 1000);
        listen_here();
        if (receive_byte(5000) < 0) return 7;
    } else if (!strcmp(words[1], "send")) {
        inet_pton(AF_INET, words[4], &peer.sin_addr);
        usleep(atoi(words[2]) * 1000);
        send_byte(*words[3]);
    } else {
        sleep(3);
        if (!strcmp(words[1], "watch-clock") && time(0) < started) return 7;
    }
}
