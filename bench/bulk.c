// One TCP stream, as fast as it goes. The receiver checks every byte.
//   bulk receive BYTES
//   bulk send BYTES ADDRESS
#include <arpa/inet.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// The stream repeats with a prime period, so that a segment out of place can't go unnoticed.
enum { CHUNK = 128 << 10, PERIOD = 65521, PORT = 5001 };

static char pattern[PERIOD + CHUNK], buffer[CHUNK];

static void send_all(int stream, long bytes) {
    for (long done = 0, step; done < bytes; done += step) {
        step = write(stream, pattern + done % PERIOD, bytes - done < CHUNK ? bytes - done : CHUNK);
        if (step <= 0) abort();
    }
}

static void receive_all(int stream, long bytes) {
    long done = 0;
    for (long step; (step = read(stream, buffer, CHUNK)) > 0; done += step)
        if (memcmp(buffer, pattern + done % PERIOD, step)) abort();
    if (done != bytes) abort();
}

int main(int argc, char **argv) {
    if (argc < 3) return 2;
    for (size_t i = 0; i < sizeof pattern; i++) pattern[i] = i < PERIOD ? rand() : pattern[i - PERIOD];
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(PORT)};
    int end = socket(AF_INET, SOCK_STREAM, 0);
    if (argc == 4) {
        address.sin_addr.s_addr = inet_addr(argv[3]);
        if (connect(end, (void *)&address, sizeof address)) abort();
        send_all(end, atol(argv[2]));
    } else {
        if (bind(end, (void *)&address, sizeof address) || listen(end, 1)) abort();
        receive_all(accept(end, 0, 0), atol(argv[2]));
    }
}
