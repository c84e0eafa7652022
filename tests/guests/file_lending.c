// Pages that `sendfile`, `splice` and `vmsplice` have lent are read when their reader takes them.
#include "guest.h"
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/uio.h>

enum { BOTH = PROT_READ | PROT_WRITE };
static int ends[2];

static void drain(const char *what, int fd, int length) {
    char text[64] = "";
    for (int done = 0; done < length;) done += MUST(read(fd, text + done, length - done));
    for (int i = 0; i < length; i++) text[i] = text[i] ? text[i] : '0';
    printf("%s: %s\n", what, text);
}

// It has "abcdef" across the end of its first page.
static int new_file(void) {
    int file = MUST(memfd_create("file", MFD_ALLOW_SEALING));
    MUST(pwrite(file, "abcdef", 6, 4093));
    return file;
}

static void connect_by_tcp(int pair[2]) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    int listener = MUST(socket(AF_INET, SOCK_STREAM, 0));
    MUST(bind(listener, (void *)&address, sizeof address)), MUST(listen(listener, 1));
    MUST(getsockname(listener, (void *)&address, &(socklen_t){sizeof address}));
    MUST(connect(pair[0] = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address));
    pair[1] = MUST(accept(listener, NULL, NULL));
}

static void through_stream(int pair[2]) {
    int file = new_file();
    MUST(write(pair[0], "<", 1)), MUST(sendfile(pair[0], file, &(off_t){4093}, 6)), MUST(write(pair[0], ">", 1));
    MUST(pwrite(file, "B", 1, 4094)), drain("written", pair[1], 3);
    MUST(ftruncate(file, 4095)), MUST(pwrite(file, "X", 1, 4096)), drain("truncated", pair[1], 5);

    file = new_file();
    MUST(sendfile(pair[0], file, &(off_t){4093}, 6));
    for (int done = 0; done < 6;) done += MUST(splice(pair[1], NULL, ends[1], NULL, 6 - done, 0));
    MUST(splice(ends[0], NULL, pair[1], NULL, 4, 0)), MUST(pwrite(file, "CDE", 3, 4095));
    drain("sent on", pair[0], 4), drain("left in the pipe", ends[0], 2);

    static char text[4];
    MUST(vmsplice(ends[1], &(struct iovec){strcpy(text, "old"), 3}, 1, 0)), MUST(splice(ends[0], NULL, pair[0], NULL, 3, 0));
    close(pair[0]), strcpy(text, "new"), drain("from memory, after the close", pair[1], 3);
}

// Most of this waits in the sender, for the window to open.
static void beyond_the_window(void) {
    static char bytes[1 << 20];
    int pair[2], file = new_file();
    connect_by_tcp(pair), MUST(pwrite(file, memset(bytes, 'o', sizeof bytes), sizeof bytes, 0));
    MUST(fcntl(pair[0], F_SETFL, O_NONBLOCK));
    long sent = 0, more, old = 0;
    while ((more = sendfile(pair[0], file, &(off_t){0}, sizeof bytes)) > 0) sent += more;
    MUST(pwrite(file, memset(bytes, 'n', sizeof bytes), sizeof bytes, 0));
    for (; sent > 0; sent -= more) more = MUST(read(pair[1], bytes, sizeof bytes)), old += !!memchr(bytes, 'o', more);
    SHOW(old);
}

static void datagrams(void) {
    int pair[2], file = new_file();
    MUST(socketpair(AF_UNIX, SOCK_DGRAM, 0, pair)), MUST(sendfile(pair[0], file, &(off_t){4093}, 3));
    MUST(pwrite(file, "B", 1, 4094)), drain("a Unix datagram", pair[1], 3);
}

static void sealing(void) {
    int file = new_file(), pair[2];
    connect_by_tcp(pair), MUST(sendfile(pair[0], file, &(off_t){4093}, 6));
    SHOW(fcntl(file, F_ADD_SEALS, F_SEAL_WRITE));
}

static void mappings(void) {
    int file = new_file();
    MUST(splice(file, &(off_t){4093}, ends[1], NULL, 6, 0));
    char *shared = (char *)MUST(mmap(NULL, 8192, BOTH, MAP_SHARED, file, 0));
    memcpy(shared + 4095, "CD", 2), drain("stored", ends[0], 6);

    char *view = (char *)MUST(mmap(NULL, 8192, PROT_READ, MAP_PRIVATE, file, 0));
    MUST(vmsplice(ends[1], &(struct iovec){view + 4093, 6}, 1, 0)), MUST(munmap(view, 8192));
    MUST(pwrite(file, "E", 1, 4097)), drain("a view", ends[0], 6);

    char *own = (char *)MUST(mmap(NULL, 8192, BOTH, MAP_PRIVATE, file, 0));
    MUST(vmsplice(ends[1], &(struct iovec){memcpy(own + 4093, "uvwxyz", 6), 6}, 1, 0));
    MUST(ftruncate(file, 4096)), MUST(pwrite(file, "new", 3, 4096)), own[4093] = 'U', drain("cut off", ends[0], 6);
}

static void stored_by_a_call_that_waits(void) {
    int pair[2];
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair)), MUST(write(pair[0], "new", 3));
    pid_t child = MUST(fork());
    if (child == 0) {
        static char text[9];
        MUST(vmsplice(ends[1], &(struct iovec){strcpy(text, "old"), 3}, 1, 0));
        _exit(recv(pair[1], text, 9, MSG_WAITALL));
    }
    while (recv(pair[1], &(char){0}, 1, MSG_PEEK | MSG_DONTWAIT) > 0) usleep(1000);
    drain("while recv waits", ends[0], 3), MUST(kill(child, SIGKILL));
}

// A page is read after those before it have been written.
static void over_itself(void) {
    int file = new_file();
    for (int page = 0; page < 4; page++) MUST(pwrite(file, "abcd" + page, 1, page << 12));
    MUST(lseek(file, 4096, SEEK_SET)), SHOW(sendfile(file, file, &(off_t){0}, 3 << 12));
    for (int page = 0; page < 4; page++) MUST(lseek(file, page << 12, SEEK_SET)), drain("page", file, 1);
}

int main(void) {
    int pair[2];
    MUST(pipe(ends));
    MUST(socketpair(AF_UNIX, SOCK_STREAM, 0, pair)), through_stream(pair);
    connect_by_tcp(pair), through_stream(pair);
    beyond_the_window();
    datagrams();
    sealing();
    mappings();
    stored_by_a_call_that_waits();
    over_itself();
}
