#!/bin/bash
# While another process waits in open(O_WRONLY) for a write lease, its holder may downgrade it to a read lease. Linux refuses that with EAGAIN, on
# which the holder gives the lease up (the Linux Test Project's fcntl33). Here it is told that it may go on caching, and the writer waits for 45 s.
# Cause: `is_contested` in kernel/src/filesystem/leases.rs counts only finished opens, where Linux takes the write access before it breaks the lease.
source "$(dirname "$(realpath "$0")")/../../lib/common.sh"
cat > lease.c <<'C'
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
int main(int count, char **words) {
    sigset_t io; int number;
    sigemptyset(&io), sigaddset(&io, SIGIO), sigprocmask(SIG_BLOCK, &io, 0);
    close(creat("data", 0644));
    int file = open("data", O_RDONLY);
    if (fcntl(file, F_SETLEASE, F_WRLCK)) return 2;
    time_t began = time(0);
    if (!fork()) _exit(open("data", words[1][0] == 'w' ? O_WRONLY : O_RDONLY) < 0);
    sigwait(&io, &number);
    int is_refused = fcntl(file, F_SETLEASE, F_RDLCK);
    if (is_refused) fcntl(file, F_SETLEASE, F_UNLCK);
    wait(0);
    printf("%s %ld\n", is_refused ? "refused" : "downgraded", time(0) - began);
}
C
cc -o lease lease.c || unsure "no compiler"
cat > s.yaml <<'Y'
general: { stop_time: 100s }
hosts:
  reader: { processes: [{ path: ./lease, args: r }] }
  writer: { processes: [{ path: ./lease, args: w }] }
Y
t run s.yaml --out "$W/run" || unsure "$(said)"
[ "$(cat "$W"/run/hosts/reader/*.stdout)" = "downgraded 0" ] || unsure "a lease can't be downgraded for a reader"
read -r answer waited < "$W"/run/hosts/writer/lease.1000.stdout
case $answer in refused) gone "it is refused" ;; downgraded) bug "the lease was downgraded under a writer, who waited $waited s" ;; esac
unsure "no answer"
