// Offers all that is left of a long text at every write, as an event loop does, to something that takes little at a time.
#include "guest.h"
#include <poll.h>
#include <pty.h>
#include <sys/uio.h>

enum { SIZE = 60 << 20, CHUNK = 64 << 10 };

int main(int count, char **arguments) {
    static char text[SIZE], sink[CHUNK];
    static struct iovec chunks[SIZE / CHUNK];
    for (int at = 0; at < SIZE; at++) text[at] = at % 64 == 63 ? '\n' : 'a';
    int ends[2], is_terminal = !strcmp(arguments[count - 1], "terminal");
    struct termios raw = {0};
    cfmakeraw(&raw);
    MUST(is_terminal ? openpty(ends, ends + 1, 0, &raw, 0) : pipe(ends));
    if (!MUST(fork())) {
        for (long done = 0; done < SIZE;) done += MUST(read(ends[0], sink, sizeof sink));
        return 0;
    }
    if (strcmp(arguments[count - 1], "blocking")) MUST(fcntl(ends[1], F_SETFL, O_NONBLOCK));
    for (long done = 0; done < SIZE;) {
        int used = 0;
        for (long at = done; at < SIZE; at += CHUNK)
            chunks[used++] = (struct iovec){text + at, SIZE - at < CHUNK ? SIZE - at : CHUNK};
        MUST(poll(&(struct pollfd){ends[1], POLLOUT}, 1, -1));
        done += MUST(is_terminal ? write(ends[1], text + done, SIZE - done) : writev(ends[1], chunks, used));
    }
    int status;
    MUST(wait(&status));
    return status != 0;
}
