// Sockets through a ring, with multishot requests and provided buffers.
#include "io_uring.h"
#include <netinet/in.h>
#include <sys/socket.h>

static Ring the_ring, *ring = &the_ring;
static char text[32], buffers[4][128];
static struct sockaddr_in address;

static int bound(int kind) {
    int fd = DO(ring, SOCKET, .fd = AF_INET, .off = kind);
    address = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {0}};
    MUST(bind(fd, (void *)&address, sizeof address));
    MUST(getsockname(fd, (void *)&address, &(socklen_t){sizeof address}));
    return fd;
}

static void connect_pair(int pair[2]) {
    int listener = bound(SOCK_STREAM | SOCK_NONBLOCK), refused = socket(AF_INET, SOCK_STREAM, 0);
    DO(ring, CONNECT, .fd = refused, .addr = AT(&address), .off = sizeof address);
    MUST(listen(listener, 4));
    pair[0] = socket(AF_INET, SOCK_STREAM, 0);
    QUEUE(ring, 2, ACCEPT, .fd = listener, .ioprio = IORING_ACCEPT_MULTISHOT);
    QUEUE(ring, 1, CONNECT, .fd = pair[0], .addr = AT(&address), .off = sizeof address);
    pair[1] = expect(ring, "connected", 2);
    MUST(connect(socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address));
    expect(ring, "accepted again", 1);
    QUEUE(ring, 1, ASYNC_CANCEL, .addr = 2), expect(ring, "cancelled", 2);
}

static void streams(int from, int to) {
    DO(ring, RECV, .fd = to, .addr = AT(text), .len = 8, .msg_flags = MSG_DONTWAIT);
    DO(ring, RECV, .fd = ring->fd, .addr = AT(text), .len = 8);
    MUST(setsockopt(to, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 1000}, sizeof(struct timeval)));
    QUEUE(ring, 1, RECV, .fd = to, .addr = AT(text), .len = 8, .msg_flags = MSG_WAITALL);
    QUEUE(ring, 2, SEND, .fd = from, .addr = AT("half"), .len = 4);
    expect(ring, "half", 1), usleep(20000);
    QUEUE(ring, 2, SEND_ZC, .fd = from, .addr = AT("more"), .len = 4);
    expect(ring, "the rest", 3), puts(text);

    enum { LARGE = 8 << 20 };
    char *large = calloc(2, LARGE);
    QUEUE(ring, 1, SEND, .fd = from, .addr = AT(large), .len = LARGE, .msg_flags = MSG_WAITALL);
    QUEUE(ring, 2, RECV, .fd = to, .addr = AT(large + LARGE), .len = LARGE, .msg_flags = MSG_WAITALL);
    expect(ring, "more than the buffers hold", 2);

    Sqe multishot = {.opcode = IORING_OP_RECV, .user_data = 9, .fd = to, .ioprio = IORING_RECV_MULTISHOT,
                     .flags = IOSQE_BUFFER_SELECT, .buf_group = 3};
    push(ring, multishot), expect(ring, "no buffers", 1);
    DO(ring, PROVIDE_BUFFERS, .fd = 3, .addr = AT(buffers), .len = 4, .off = 10, .buf_group = 3);
    DO(ring, REMOVE_BUFFERS, .fd = 1, .buf_group = 3);
    push(ring, multishot), MUST(submit(ring));
    MUST(write(from, "0123456789", 10)), expect(ring, "until they run out", 3);
    DO(ring, PROVIDE_BUFFERS, .fd = 2, .addr = AT(buffers), .len = 4, .buf_group = 3);
    push(ring, multishot), QUEUE(ring, 1, SHUTDOWN, .fd = from, .len = SHUT_WR);
    expect(ring, "until the end", 3);
    DO(ring, SEND, .fd = from, .addr = AT("late"), .len = 4);
}

static void cut_short(int from, int to) {
    MUST(write(from, "half", 4));
    QUEUE(ring, 1, RECV, .fd = to, .addr = AT(text), .len = 8, .msg_flags = MSG_WAITALL), MUST(submit(ring));
    MUST(setsockopt(from, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger))), close(from);
    expect(ring, "the bytes in place of the reset", 1);
    DO(ring, RECV, .fd = to, .addr = AT(text), .len = 8);
}

static void datagrams(void) {
    int fd = bound(SOCK_DGRAM);
    struct sockaddr_in source;
    struct iovec out = {"datagram", 8}, in = {text, 5};
    struct msghdr sent = {&address, sizeof address, &out, 1, NULL, 0, 0};
    struct msghdr received = {&source, sizeof source, &in, 1, NULL, 0, 0};
    QUEUE(ring, 1, RECVMSG, .fd = fd, .addr = AT(&received)), QUEUE(ring, 2, SENDMSG, .fd = fd, .addr = AT(&sent));
    expect(ring, "a message", 2), puts(text);
    SHOW(received.msg_flags);
    SHOW(source.sin_port == address.sin_port);

    struct io_uring_buf_ring *provided = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    struct io_uring_buf_reg group = {.ring_addr = AT(provided), .ring_entries = 2, .bgid = 5};
    SHOW(enroll(ring, IORING_REGISTER_PBUF_RING, &group, 1));
    SHOW(enroll(ring, IORING_REGISTER_PBUF_RING, &group, 1));
    received.msg_iovlen = 0;
    for (int id = 0; id < 4; id++) {
        struct io_uring_buf *entry = &provided->bufs[id % 2];
        entry->addr = AT(buffers[id]), entry->len = id == 3 ? 36 : 128, entry->bid = id;
        __atomic_store_n(&provided->tail, id + 1, __ATOMIC_SEQ_CST);
        if (id == 1)
            QUEUE(ring, 1, RECVMSG, .fd = fd, .addr = AT(&received), .ioprio = IORING_RECV_MULTISHOT,
                  .flags = IOSQE_BUFFER_SELECT, .buf_group = 5);
        if (id == 0) continue;
        MUST(sendmsg(fd, &sent, 0)), expect(ring, "multishot", 1);
        struct io_uring_recvmsg_out *frame = (void *)buffers[id - 1];
        printf("%u %u %u %#x %.8s\n", frame->namelen, frame->controllen, frame->payloadlen, frame->flags,
               (char *)(frame + 1) + sizeof source);
    }
    MUST(sendmsg(fd, &sent, 0)), expect(ring, "truncated", 1);
    SHOW(((struct io_uring_recvmsg_out *)buffers[3])->flags);
    MUST(sendmsg(fd, &sent, 0)), expect(ring, "none left", 1);
    SHOW(enroll(ring, IORING_UNREGISTER_PBUF_RING, &group, 1));
}

int main(void) {
    int pair[2];
    // Completions show descriptors, so none must be inherited.
    closefrom(3);
    the_ring = open_ring(8, 0);
    connect_pair(pair);
    streams(pair[0], pair[1]);
    datagrams();
    connect_pair(pair);
    cut_short(pair[0], pair[1]);
}
