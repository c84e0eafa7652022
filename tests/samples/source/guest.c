// The one program of the samples. Its first argument names a role, and each role leaves other kinds of record.
#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static volatile sig_atomic_t has_rung;

static void ring(int signal) { has_rung = 1; }

static void say(int fd, const char *text) { write(fd, text, strlen(text)); }

static int append_to(const char *path) { return open(path, O_WRONLY | O_CREAT | O_APPEND, 0644); }

static int socket_at(int type, const char *address, int (*attach)(int, const struct sockaddr *, socklen_t)) {
    struct sockaddr_in place = {AF_INET, htons(7000), {inet_addr(address)}};
    int fd = socket(AF_INET, type, 0), yes = 1;
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    attach(fd, (struct sockaddr *)&place, sizeof place);
    return fd;
}

// Echoes over TCP and UDP, and notes each request in a log.
static int serve(void) {
    int listener = socket_at(SOCK_STREAM, "0.0.0.0", bind), datagrams = socket_at(SOCK_DGRAM, "0.0.0.0", bind);
    int log = append_to("server.log");
    listen(listener, 8);
    say(1, "listening\n");
    for (char bytes[4000];;) {
        struct pollfd waits[] = {{listener, POLLIN}, {datagrams, POLLIN}};
        struct sockaddr peer;
        socklen_t length = sizeof peer;
        poll(waits, 2, -1);
        if (waits[1].revents) {
            int count = recvfrom(datagrams, bytes, sizeof bytes, 0, &peer, &length);
            sendto(datagrams, bytes, count, 0, &peer, length);
        }
        if (waits[0].revents) {
            struct pollfd client = {accept(listener, 0, 0), POLLIN};
            if (poll(&client, 1, 300) == 1) send(client.fd, bytes, recv(client.fd, bytes, sizeof bytes, MSG_DONTWAIT), MSG_NOSIGNAL);
            close(client.fd);
            say(log, "served\n");
            fsync(log);
        }
    }
}

static void ask(int type, const char *server, const void *bytes, int count) {
    char answer[4000];
    struct pollfd wait = {socket_at(type | SOCK_NONBLOCK, server, connect), POLLOUT};
    poll(&wait, 1, 200);
    send(wait.fd, bytes, count, MSG_NOSIGNAL);
    wait.events = POLLIN;
    say(1, poll(&wait, 1, 200) == 1 && read(wait.fd, answer, sizeof answer) > 0 ? "answered\n" : "no answer\n");
    close(wait.fd);
}

static int call(const char *server, int rounds) {
    static char request[2000] = "a request of two segments";
    for (; rounds > 0; rounds--) {
        ask(SOCK_STREAM, server, request, sizeof request);
        ask(SOCK_DGRAM, server, "hi", 2);
        usleep(150000);
    }
    return 0;
}

// Fails in one seed of three, and now and then prints a rare line for a hunt to branch from.
static int gamble(const char *server) {
    unsigned char draws[2];
    getrandom(draws, sizeof draws, 0);
    call(server, 2);
    if (draws[0] % 4 == 0) say(1, "something rare happened\n");
    call(server, 2);
    if (draws[1] % 3 == 0) abort();
    return 0;
}

static int leave_files(void) {
    mkdir("data", 0750);
    mkdir("empty", 0755);
    int sparse = open("data/sparse", O_WRONLY | O_CREAT, 0600);
    pwrite(sparse, "after a hole", 12, 2 << 20);
    symlink("data/sparse", "link");
    say(append_to("/etc/notes"), "one more note\n");
    say(append_to("half.log"), "a line with no end");
    say(2, "caf\xc3\xa9 \x1b[1m\n");
    if (!fork()) _exit(0);
    wait(0);
    struct timespec now;
    for (int turn = 0; turn < 5; turn++) clock_gettime(CLOCK_MONOTONIC, &now);
    return 0;
}

static int print_history(void) {
    int ends[2];
    char bytes[200];
    pipe(ends);
    say(1, "history: {\"process\": 0, \"type\": \"invoke\", \"f\": \"write\", \"key\": \"x\", \"value\": 3}\n");
    say(ends[1], "history: {\"process\": 0, \"type\": \"ok\", \"f\": \"write\"}\n");
    write(1, bytes, read(ends[0], bytes, sizeof bytes));
    return 0;
}

static int die(const char *how) {
    const char *traceback = "Traceback (most recent call last):\n  File \"/etc/app.py\", line 2, in <module>\n"
                            "    table['colour']\nKeyError: 'colour'\n";
    if (!strcmp(how, "log")) say(append_to("half.log"), "its first half");
    if (!strcmp(how, "stack")) say(append_to("errors"), traceback);
    if (!strcmp(how, "traceback")) say(2, traceback);
    if (strcmp(how, "panic")) return 1;
    dup2(append_to("errors"), 2);
    say(2, "thread 'main' panicked at src/main.rs:3:5:\nthe invariant is broken\n");
    abort();
}

// Changes memory and no register, as a round of an interpreter does. Returns 0 after the last round.
__attribute__((noinline)) static int has_more_rounds(void) {
    static int left = 100000;
    char has_more;
    __asm__ volatile("decl %0; setnz %1" : "+m"(left), "=q"(has_more));
    return has_more;
}

static int poll_until_alarm(void) {
    signal(SIGALRM, ring);
    alarm(1);
    while (!has_rung) has_more_rounds(), sched_yield();
    return 0;
}

// To Tidelock this looks like polling, until it ends by itself.
static int work_between_polls(void) {
    while (has_more_rounds()) sched_yield();
    return 0;
}

static int spin_until_alarm(void) {
    signal(SIGALRM, ring);
    alarm(1);
    while (!has_rung) {}
    return 0;
}

int main(int count, char **arguments) {
    const char *role = arguments[1];
    if (!strcmp(role, "serve")) return serve();
    if (!strcmp(role, "call")) return call(arguments[2], atoi(arguments[3]));
    if (!strcmp(role, "gamble")) return gamble(arguments[2]);
    if (!strcmp(role, "files")) return leave_files();
    if (!strcmp(role, "history")) return print_history();
    if (!strcmp(role, "die")) return die(arguments[2]);
    if (!strcmp(role, "poll")) return poll_until_alarm();
    if (!strcmp(role, "job")) return work_between_polls();
    if (!strcmp(role, "spin")) return spin_until_alarm();
    if (!strcmp(role, "unsupported")) return syscall(SYS_perf_event_open, 0, 0, 0, 0, 0);
    return 2;
}
