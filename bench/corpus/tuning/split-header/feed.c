// A read that splits a header: the parser waits for a frame's first two bytes and for its body, but
// not for the extended length of a long frame. Usage: feed publisher|subscriber
#include "corpus.h"

enum { MAX = 64, EXTENDED = 126, LONGEST = 900 };

static void publisher(void) {
    struct pollfd listener = {serve(SOCK_STREAM), POLLIN};
    struct { int fd; unsigned char serial; } to[MAX];
    int count = 0;
    for (double next = now();;) {
        if (wait_for(&listener, 1, next - now()) > 0 && count < MAX)
            to[count].fd = no_delay(accept(listener.fd, NULL, NULL)), to[count++].serial = 0;
        if (now() < next) continue;
        next += gap(0.03);
        int size = drand48() < 0.02 ? EXTENDED + lrand48() % (LONGEST - EXTENDED) : 20 + lrand48() % 100;
        for (int i = 0; i < count; i++) {
            unsigned char frame[4 + LONGEST] = {++to[i].serial, size < EXTENDED ? size : EXTENDED, size >> 8, size};
            int header = size < EXTENDED ? 2 : 4;
            memset(frame + header, to[i].serial ^ size, size);
            write_all(to[i].fd, frame, header + size);
        }
    }
}

static void subscriber(void) {
    static unsigned char buffer[4096 + 4];
    unsigned char serial = 0;
    for (int fd = dial(0), held = 0, header = 0, size = 0;;) {
        int n = read(fd, buffer + held, 4096 - held);
        NEED(n > 0);
        for (held += n;;) {
            if (!header) {
                if (held < 2 || (FIXED && buffer[1] == EXTENDED && held < 4)) break;  // The fix.
                header = buffer[1] == EXTENDED ? 4 : 2;
                size = header == 4 ? buffer[2] << 8 | buffer[3] : buffer[1];
                if (size > LONGEST || buffer[0] != ++serial) BUG("lost the framing at frame %d\n", serial);
            }
            if (held < header + size) break;
            for (int i = 0; i < size; i++)
                if (buffer[header + i] != (unsigned char)(serial ^ size)) BUG("frame %d is corrupt\n", serial);
            memmove(buffer, buffer + header + size, held -= header + size);
            header = 0;
        }
    }
}

int main(int, char **argv) {
    start();
    strcmp(argv[1], "publisher") ? subscriber() : publisher();
}
