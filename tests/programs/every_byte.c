// every_byte INDEX HOSTS BUSY_S END_S MAY_BREAK: exchanges streams and datagrams with random peers, and checks every byte.
//
// A message begins with a key, from which its length and all its other bytes follow. A stream carries one message
// each way. A socket that is closed before that is done sends a reset, so a stream that simply ends early is wrong.
// Nothing new begins after BUSY_S seconds, and by END_S all must be over. Unless MAY_BREAK, no stream may fail.
#include "peers.h"
#include <stdint.h>

enum { MAX_STREAMS = 200, MAX_DATAGRAM = 65000, MAX_STREAM_SHIFT = 19 };

struct message { uint64_t key; long done; };
static struct stream { int fd, has_ended; long rest_until; struct message out, in; } streams[MAX_STREAMS];
static int stream_count, may_break;
static unsigned char buffer[1 << 16];

static void wrong(const char *what, long detail) { printf("wrong at %ld: %s %ld\n", now(), what, detail), exit(1); }

static uint64_t mix(uint64_t value) {
    for (int round = 0; round < 2; round++) value = (value ^ value >> 29) * 0x9e3779b97f4a7c15;
    return value ^ value >> 32;
}

// The high half of a key vouches for the low half.
static uint64_t key_from(uint32_t low) { return mix(low + 1ul) << 32 | low; }

static long length_of(uint64_t key, int is_stream) {
    long length = (mix(key) >> 8) % (2l << mix(key) % MAX_STREAM_SHIFT);
    return sizeof key + (is_stream ? length : length % MAX_DATAGRAM);
}

static unsigned char byte_at(uint64_t key, long offset) { return (offset < 8 ? key : mix(key + offset / 8)) >> offset % 8 * 8; }

static void fill(struct message message, long count) {
    for (long i = 0; i < count; i++) buffer[i] = byte_at(message.key, message.done + i);
}

static struct message check(struct message message, long count) {
    for (long i = 0; i < count; i++, message.done++) {
        if (message.done < 8) message.key |= (uint64_t)buffer[i] << message.done * 8;
        else if (buffer[i] != byte_at(message.key, message.done)) wrong("byte", message.done);
        if (message.done == 7 && message.key != key_from(message.key)) wrong("key", message.key);
    }
    return message;
}

static long some_size(void) { return 1 + rand() % (1 << (rand() % 4 ? 16 : rand() % 16)); }

static void reset_on_close(int fd, int on) { setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){on, 0}, 8); }

static int with_random_options(int fd) {
    reset_on_close(fd, 1), set(fd, SOL_SOCKET, SO_KEEPALIVE, 1), set(fd, SOL_TCP, TCP_KEEPIDLE, 60);
    if (rand() % 4 == 0) setsockopt(fd, SOL_TCP, TCP_CONGESTION, "reno", 4);
    set(fd, SOL_TCP, TCP_NODELAY, rand() % 2), set(fd, SOL_TCP, TCP_CORK, rand() % 8 == 0);
    if (rand() % 4 == 0) set(fd, SOL_SOCKET, SO_SNDBUF, some_size());
    if (rand() % 4 == 0) set(fd, SOL_SOCKET, SO_RCVBUF, some_size());
    if (rand() % 8 == 0) set(fd, SOL_TCP, TCP_MAXSEG, 300 + rand() % 1200);
    if (rand() % 8 == 0) set(fd, SOL_TCP, TCP_NOTSENT_LOWAT, some_size());
    return fd;
}

static void add_stream(int fd) { streams[stream_count++] = (struct stream){fd, .out = {key_from(rand())}}; }

static long unsent(struct stream *stream) { return length_of(stream->out.key, 1) - stream->out.done; }

// These two return -1 and leave errno if the socket does.
static long write_some(struct stream *stream) {
    long count = some_size();
    count = count < unsent(stream) ? count : unsent(stream);
    fill(stream->out, count);
    count = send(stream->fd, buffer, count, MSG_NOSIGNAL | (rand() % 8 ? 0 : MSG_MORE) | (rand() % 8 ? 0 : MSG_EOR));
    if (count > 0 && (stream->out.done += count, !unsent(stream))) shutdown(stream->fd, SHUT_WR);
    return count;
}

static long read_some(struct stream *stream) {
    int flags = rand() % 8 ? 0 : MSG_PEEK;
    long count = recv(stream->fd, buffer, some_size(), flags);
    struct message after = check(stream->in, count);
    if (!flags) stream->in = after;
    if (count == 0 && after.done != length_of(after.key, 1)) wrong("end of stream at", after.done);
    stream->has_ended = count == 0;
    // A reader that rests lets the window close.
    if (rand() % 30 == 0) stream->rest_until = now() + rand() % SECOND;
    return count;
}

// Returns whether the stream is over.
static int use(struct stream *stream) {
    int has_failed = (unsent(stream) && write_some(stream) < 0 && errno != EAGAIN) ||
                     (!stream->has_ended && read_some(stream) < 0 && errno != EAGAIN);
    if (has_failed && !may_break) wrong("errno", errno);
    if (!has_failed && (unsent(stream) || !stream->has_ended)) return 0;
    // Linux gives a closed socket only 100 s to deliver its data, which behind a long queue may be three tries.
    // The count stays if the last acknowledgment is lost until the peer has left TIME_WAIT. The peer checks that it had all.
    int is_delivering = count(stream->fd, TIOCOUTQ) > 0 && (get(stream->fd, SOL_TCP, TCP_INFO) & 0xff) != TCP_CLOSE;
    if (!has_failed && !may_break && is_delivering) return stream->rest_until = now() + SECOND, 0;
    if (!has_failed) printf("checked %ld\n", stream->in.done), reset_on_close(stream->fd, 0);
    return close(stream->fd), 1;
}

static void start_something(int udp, struct address to) {
    if (rand() % 8 == 0 && stream_count < 12) {
        int fd = with_random_options(socket(AF_INET6, SOCK_STREAM | SOCK_NONBLOCK, 0));
        connect(fd, ADDRESS(to)), add_stream(fd);
    } else {
        struct message datagram = {key_from(rand())};
        to = or_a_group(to);
        fill(datagram, length_of(datagram.key, 0)), sendto(udp, buffer, length_of(datagram.key, 0), 0, ADDRESS(to));
    }
}

static void read_datagrams(int udp) {
    for (long count; (count = recv(udp, buffer, sizeof buffer, 0)) >= 0; printf("checked %ld\n", count))
        if (count != length_of(check((struct message){0}, count).key, 0)) wrong("datagram of length", count);
}

int main(int count, char **arguments) {
    int me = atoi(arguments[1]), hosts = atoi(arguments[2]), udp = serve(SOCK_DGRAM), listener = serve(SOCK_STREAM);
    long busy_until = atol(arguments[3]) * SECOND, end = atol(arguments[4]) * SECOND;
    may_break = atoi(arguments[5]), begin(), listen(with_random_options(listener), MAX_STREAMS);
    for (long next = now() + SECOND / 100; now() < end;) {
        struct pollfd fds[MAX_STREAMS + 2] = {{udp, POLLIN}, {listener, POLLIN}};
        long deadline = next < busy_until ? next : end;
        for (int i = 0; i < stream_count; i++) {
            struct stream *stream = &streams[i];
            int rests = now() < stream->rest_until;
            if (rests && stream->rest_until < deadline) deadline = stream->rest_until;
            fds[2 + i] = (struct pollfd){rests ? -1 : stream->fd, (stream->has_ended ? 0 : POLLIN) | (unsent(stream) ? POLLOUT : 0)};
        }
        wait_for(fds, 2 + stream_count, deadline);
        // Only what `poll` has reported is used, so a wake-up that is missed leaves a stream stuck.
        for (int i = stream_count - 1; i >= 0; i--)
            if (fds[2 + i].revents && use(&streams[i])) streams[i] = streams[--stream_count];
        if (fds[0].revents) read_datagrams(udp);
        if (fds[1].revents) add_stream(MUST(accept4(listener, NULL, NULL, SOCK_NONBLOCK)));
        if (stream_count == MAX_STREAMS) wrong("open streams:", stream_count);
        if (next < busy_until && now() >= next)
            start_something(udp, some_peer(me, hosts, PORT)), next = now() + rand() % (SECOND / 25);
    }
    if (stream_count > 0) wrong("stuck streams:", stream_count);
    puts("finished"), pause();
}
