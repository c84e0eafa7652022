// Pseudo-terminals: the line discipline, hang-ups, and job control.
#include "files.h"
#include <poll.h>
#include <pty.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

static int master, slave;

// Linux moves the bytes in the background, so a reader must say how many it expects.
static void expect(const char *what, int fd, int count, int pieces) {
    unsigned char bytes[256];
    printf("%s:", what);
    for (int got; count > 0 || pieces > 0; count -= got, pieces--) {
        got = MUST(read(fd, bytes, pieces > 0 ? (int)sizeof bytes : count));
        for (int i = 0; i < got; i++) printf(bytes[i] < ' ' || bytes[i] > '~' ? "\\%o" : "%c", bytes[i]);
        if (pieces > 0) printf("|");
    }
    printf("\n");
}

static void type(const char *text) { MUST(write(master, text, strlen(text))); }

static int events(int fd) {
    struct pollfd entry = {fd, POLLIN | POLLOUT};
    MUST(poll(&entry, 1, 0));
    return entry.revents;
}

static void opening(void) {
    struct termios settings;
    struct stat status;
    master = MUST(posix_openpt(O_RDWR | O_NOCTTY));
    TRY(open(ptsname(master), O_RDWR | O_NOCTTY));
    SHOW(grantpt(master) + unlockpt(master));
    slave = MUST(open(ptsname(master), O_RDWR | O_NOCTTY));
    SHOW(strcmp(ttyname(slave), ptsname(master)));
    SHOW(fstat(slave, &status) ?: S_ISCHR(status.st_mode));
    SHOW(tcgetattr(slave, &settings));
    printf("%o %o %o %o\n", settings.c_iflag, settings.c_oflag, settings.c_cflag, settings.c_lflag);
    for (int i = 0; i < 17; i++) printf("%d ", settings.c_cc[i]);
    SHOW(tcgetpgrp(slave));
    SHOW(lseek(slave, 0, SEEK_CUR));
    SHOW(events(master) * 100 + events(slave));
}

static void lines(void) {
    type("ab\177c\rtwo w\027x\025\1\177y\026\177\4\4");
    expect("lines", slave, 0, 3);
    expect("echo", master, 45, 0);
    MUST(write(slave, "a\tb\n", 4));
    expect("output", master, 5, 0);
}

static void raw(void) {
    struct termios settings;
    tcgetattr(slave, &settings);
    cfmakeraw(&settings);
    settings.c_cc[VMIN] = 3;
    MUST(tcsetattr(slave, TCSAFLUSH, &settings));
    type("\r\3\177");
    expect("raw", slave, 0, 1);
    settings.c_cc[VMIN] = 0;
    MUST(tcsetattr(slave, TCSANOW, &settings));
    expect("nothing", slave, 0, 1);
    settings.c_cc[VTIME] = 1;
    MUST(tcsetattr(slave, TCSANOW, &settings));
    expect("nothing in time", slave, 0, 1);
}

static void hanging_up(void) {
    char byte;
    MUST(write(slave, "z", 1));
    close(slave);
    expect("last", master, 1, 0);
    SHOW(read(master, &byte, 1));
    SHOW(events(master));
    slave = MUST(open(ptsname(master), O_RDWR | O_NOCTTY));
    close(master);
    SHOW(events(slave));
    SHOW(read(slave, &byte, 1));
    SHOW(write(slave, &byte, 1));
    SHOW(isatty(slave));
}

static void background_job(void) {
    int status;
    char byte;
    pid_t job = fork();
    if (job == 0) signal(SIGTTIN, SIG_DFL), setpgid(0, 0), _exit(read(slave, &byte, 1));
    waitpid(job, &status, WUNTRACED);
    SHOW(WIFSTOPPED(status) && WSTOPSIG(status) == SIGTTIN);
    SHOW(tcsetpgrp(slave, job));
    kill(job, SIGCONT);
    type("\n");
    waitpid(job, &status, 0);
    SHOW(status);
}

static void session(void) {
    sigset_t set;
    sigemptyset(&set), sigaddset(&set, SIGINT), sigaddset(&set, SIGWINCH), sigaddset(&set, SIGHUP);
    sigprocmask(SIG_BLOCK, &set, NULL);
    MUST(setsid());
    TRY(open("/dev/tty", O_RDWR));
    MUST(openpty(&master, &slave, NULL, NULL, NULL));
    SHOW(ioctl(slave, TIOCSCTTY, 0));
    SHOW(tcgetpgrp(open("/dev/tty", O_RDWR)) == getpid());
    type("\3");
    SHOW(sigwaitinfo(&set, NULL));
    SHOW(ioctl(master, TIOCSWINSZ, &(struct winsize){24, 80}));
    SHOW(sigwaitinfo(&set, NULL));
    background_job();
    close(master);
    SHOW(sigwaitinfo(&set, NULL));
}

static void change(int input, int local) {
    struct termios settings;
    tcgetattr(slave, &settings), settings.c_iflag ^= input, settings.c_lflag ^= local;
    MUST(tcsetattr(slave, TCSANOW, &settings));
}

static void await(int fd) { MUST(poll(&(struct pollfd){fd, POLLIN}, 1, -1)); }

static void rare_modes(void) {
    MUST(openpty(&master, &slave, NULL, NULL, NULL));
    type("lost\3");
    expect("echo of an interrupt", master, 0, 1);
    change(0, ECHOE), type("a\351b\27");
    expect("a word is rubbed out", master, 0, 1), type("\n"), expect("and gone", slave, 0, 1);
    expect("echo", master, 2, 0);
    change(IUCLC | PARMRK, ECHO), type("AB\377\n");
    expect("translated", slave, 0, 1);
    type("a\4"), await(slave), change(0, ICANON);
    expect("an end of file, raw", slave, 0, 1);
    MUST(ioctl(master, TIOCPKT, &(int){1}));
    for (char *key = "\23\21\3"; *key; key++) {
        MUST(write(master, key, 1));
        if (SHOW(poll(&(struct pollfd){master, POLLIN}, 1, 30000))) expect("packet", master, 0, 1);
    }
}

static void stopped_output(void) {
    MUST(openpty(&master, &slave, NULL, NULL, NULL));
    type("\23ab\n"), await(slave), SHOW(events(master));
    type("\21"), expect("echo after the start", master, 4, 0);
}

// Keys and `tcflow` each undo only their own stop.
static void suspended_output(void) {
    MUST(openpty(&master, &slave, NULL, NULL, NULL)), fcntl(slave, F_SETFL, O_NONBLOCK);
    type("\23\n"), await(slave), tcflush(slave, TCIFLUSH), tcflow(slave, TCOON), SHOW(write(slave, "x", 1));
    tcflow(slave, TCIOFF), SHOW(poll(&(struct pollfd){master, POLLIN}, 1, 30000));
    tcflow(slave, TCOOFF), type("\21\n"), await(slave), SHOW(write(slave, "x", 1));
    tcflow(slave, TCOON), SHOW(write(slave, "x", 1));
}

// The end of a suspension leaves the echo held back, until the next write or key.
static void held_echo(void) {
    for (int way = 0; way < 3; way++) {
        MUST(openpty(&master, &slave, NULL, NULL, NULL));
        tcflow(slave, TCOOFF), type("a\n"), await(slave), tcflow(slave, TCOON), SHOW(events(master));
        way == 0 ? (void)write(slave, "", 0) : type(way == 1 ? "\21" : "b");
        expect("held echo", master, 3, 0);
    }
}

// An echo is shown at the end of the write that caused it, by the modes and at the column of that time.
static void queued_echo(void) {
    MUST(openpty(&master, &slave, NULL, NULL, NULL));
    type("ab\23\n"), await(slave), SHOW(events(master));
    struct termios settings;
    tcgetattr(slave, &settings), settings.c_oflag |= OLCUC, settings.c_iflag |= IUCLC | IUTF8, tcsetattr(slave, TCSANOW, &settings);
    type("\21"), expect("in the new modes", master, 4, 0), expect("line", slave, 0, 1);
    type("x \303\251\327\220\27\303\n"), expect("Latin-1's cases", master, 15, 0), expect("line", slave, 0, 1);
    MUST(write(slave, "$ ", 2)), type("a"), expect("prompt", master, 3, 0);
    MUST(write(slave, "\r", 1)), type("\t\177\n"), expect("a tab after a return", master, 11, 0);
}

// Only a change is reported, whichever of the two stops makes it.
static void flow_in_packets(void) {
    MUST(openpty(&master, &slave, NULL, NULL, NULL));
    change(0, ECHO), MUST(ioctl(master, TIOCPKT, &(int){1}));
    tcflow(slave, TCOON), SHOW(events(master));
    tcflow(slave, TCOOFF), expect("stopped", master, 0, 1);
    tcflow(slave, TCOOFF), type("\23\21\23\n"), await(slave), SHOW(events(master));
    tcflow(slave, TCOON), expect("started", master, 0, 1);
    type("\23"), await(master), expect("stopped by a key", master, 0, 1);
    tcflow(slave, TCION), expect("a flow key", master, 0, 2);
    struct termios settings;
    tcgetattr(slave, &settings), settings.c_iflag &= ~IXON, tcsetattr(slave, TCSANOW, &settings);
    expect("started by the end of IXON", master, 0, 1);
}

static void leader_gives_up(void) {
    sigset_t set;
    sigfillset(&set), sigprocmask(SIG_BLOCK, &set, NULL);
    MUST(setsid()), MUST(openpty(&master, &slave, NULL, NULL, NULL));
    MUST(ioctl(slave, TIOCSCTTY, 0)), MUST(ioctl(slave, TIOCNOTTY));
    sigpending(&set), SHOW(sigismember(&set, SIGHUP)), SHOW(sigismember(&set, SIGCONT));
    siginfo_t info;
    for (int i = 0; i < 2; i++) sigwaitinfo(&set, &info), SHOW(info.si_code), SHOW(info.si_pid == getpid());
}

static void forked_too_early(void) {
    MUST(setsid()), MUST(openpty(&master, &slave, NULL, NULL, NULL));
    signal(SIGHUP, SIG_IGN);
    if (MUST(fork()) == 0) await(slave), TRY(open("/dev/tty", O_RDWR)), _exit(0);
    MUST(ioctl(slave, TIOCSCTTY, 0)), type("\n"), wait(0);
    IN_CHILD(TRY(open("/dev/tty", O_RDWR)));
}

// The leader dies of the hang-up, and only then is its job told.
static void job_of_a_hung_up_leader(void) {
    int started[2], end;
    MUST(openpty(&master, &slave, NULL, NULL, NULL)), MUST(pipe(started)), prctl(PR_SET_CHILD_SUBREAPER, 1);
    signal(SIGHUP, SIG_DFL);
    if (MUST(fork()) == 0) {
        close(master), MUST(setsid()), MUST(ioctl(slave, TIOCSCTTY, 0)), MUST(fork());
        close(started[1]), sleep(30), _exit(0);
    }
    close(started[1]), await(started[0]), close(master);
    while (wait(&end) > 0) SHOW(end);
}

static void ownership(void) {
    become_ordinary_user(), MUST(setsid());
    MUST(openpty(&master, &slave, NULL, NULL, NULL)), MUST(ioctl(slave, TIOCSCTTY, 0));
    IN_CHILD(SHOW(ioctl(slave, TIOCNOTTY)), TRY(open("/dev/tty", O_RDWR)), TRY(tcgetpgrp(slave)));
    TRY(open("/dev/tty", O_RDWR));
    SHOW(chmod(ptsname(master), 0400)), TRY(open(ptsname(master), O_RDWR)), SHOW(status_of(slave).st_mode & 0777);
    signal(SIGHUP, SIG_IGN);
}

int main(void) {
    opening();
    lines();
    raw();
    hanging_up();
    IN_CHILD(session());
    IN_CHILD(rare_modes());
    IN_CHILD(stopped_output());
    IN_CHILD(suspended_output());
    IN_CHILD(held_echo());
    IN_CHILD(queued_echo());
    IN_CHILD(flow_in_packets());
    IN_CHILD(leader_gives_up());
    IN_CHILD(forked_too_early());
    IN_CHILD(job_of_a_hung_up_leader());
    IN_CHILD(ownership());
    return 0;
}
