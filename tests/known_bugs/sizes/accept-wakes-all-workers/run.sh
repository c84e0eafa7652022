#!/bin/bash
# A server whose workers wait in `accept` (Apache's prefork, PHP-FPM, many thread pools) costs more for each connection the more
# workers it has. With 200 processes a connection takes 2.9 ms, which is 70 times what it takes with 2, and 600 times what it takes
# on Linux. With 1,000 it takes 20 ms. The calls and the trace are the same size. Threads that wait in `read` on one pipe do
# likewise, and the run then warns that the program "is computing between calls", and uses up its cpu_budget.
# Cause: kernel/src/schedule/current.rs, notify_several, wakes every thread that waits on the channel. Each has its handler
# called again in its own address space, so a real process is switched to only to find the queue empty and block again.
# Fix: as Linux does, wake one waiter of `accept` or of a read, which the seed picks, and pass the event on if more is left.
# Or let a woken thread see in the kernel that nothing is there, before its real process is woken.
. "$(dirname "$0")/../../lib/common.sh"
cat > guest.c <<'C'
#include <arpa/inet.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    struct sockaddr_in here = {AF_INET, htons(80), {htonl(0x7f000001)}};
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    char byte;
    if (bind(listener, (void *)&here, sizeof here) || listen(listener, 128)) return 2;
    for (int worker = atoi(words[1]); worker--;)
        if (!fork()) for (;;) close(accept(listener, 0, 0));
    for (int request = atoi(words[2]); request--; usleep(1000)) {
        int fd = socket(AF_INET, SOCK_STREAM, 0);
        if (connect(fd, (void *)&here, sizeof here) || read(fd, &byte, 1)) return 3;
        close(fd);
    }
    return 0;
}
C
cc -O1 -w -o guest guest.c || unsure "no compiler"
milliseconds() { # The CPU time of a run with so many workers and connections.
    echo "{ general: { stop_time: 60s }, hosts: { server: { processes: [{ path: ./guest, args: $1 $2 }] } } }" > s.yaml
    local TIMEFORMAT='%U %S'
    { time t run s.yaml --workers 1 --out "$W/$1-$2.run"; } 2>"$W/time" && awk '{ print int(1000 * ($1 + $2)) }' "$W/time"
}
few=$(milliseconds 2 4000) && idle=$(milliseconds 200 1) || unsure "a control failed: $(said 2)"
many=$(milliseconds 200 4000) || unsure "$(said 2)"
[ "$many" -lt $((8 * (few + idle))) ] && gone "200 workers take $many ms, and 2 take $few"
bug "4,000 connections take $many ms of CPU with 200 workers, and $few with 2; starting the 200 takes $idle"
