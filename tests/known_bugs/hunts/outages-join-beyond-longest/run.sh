#!/bin/bash
# With one server in `may_fail` and `longest_outage: 2s`, chaos keeps that server unreachable without a break for up to 47 s, which is
# all of the chaos. About 30 seeds in 100 go beyond 2 s, and 6 beyond 10 s. A correct client that retries for 10 s is blamed.
# A hunt of such seeds that passes ends with "not tried: an outage of more than 2s (`longest_outage`)".
# Cause: scenario/src/chaos/outages.rs `Outages::next_round` (`rest` may be zero) and failures.rs `Dealer::next_round` (prompt rounds)
#   begin a round at the instant that the last one ends, and `victims` may pick the same host, as it must in a pool of one. The kernel
#   leaves no gap there (supervisor/faults/mod.rs `advance`). Delays have a limit on a row (kernel/src/chaos/rules.rs `admit`); failures have none.
# Fix: limit a host's row of failures to `longest_outage`, and then let it rest, as with delays.
. "$(dirname "$0")/../../lib/common.sh"
cat >echo.c <<'C'
#include <arpa/inet.h>
#include <poll.h>
#include <stdio.h>
#include <time.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int count, char **words) {
    int s = socket(AF_INET, SOCK_DGRAM, 0); char byte;
    struct sockaddr_in peer = {AF_INET, htons(7)}; socklen_t size = sizeof peer;
    if (count == 1)
        for (bind(s, (void *)&peer, size);;)
            if (recvfrom(s, &byte, 1, 0, (void *)&peer, &size) > 0) sendto(s, &byte, 1, 0, (void *)&peer, size);
    inet_aton(words[1], &peer.sin_addr);
    for (double heard = now(), end = heard + 55; now() < end;) {
        sendto(s, "x", 1, 0, (void *)&peer, size);
        poll(0, 0, 20);
        while (recv(s, &byte, 1, MSG_DONTWAIT) > 0) heard = now();
        if (now() - heard > 10) return puts("fatal: no answer to 500 tries in 10 s"), 1;
    }
}
C
gcc -g -w echo.c -o echo-bin || unsure "no compiler"
scenario() { cat <<Y
general: { stop_time: 60s }
hosts:
  db: { processes: [{ path: ./echo-bin, expected_final_state: running }] }
  client: { processes: [{ path: ./echo-bin, args: '{address:db}' }] }
$1
Y
}
scenario 'faults: [{ do: kill, hosts: db, at: 5s, for: 2s }, { do: partition, hosts: db, at: 9s, for: 2s }, { do: crash, hosts: db, at: 13s, for: 2s }]
chaos: { longest_delay: 10ms }' >control.yaml
t hunt control.yaml --store $W/control --runs 20 || unsure "control, with outages of 2 s: $(said 3)"
scenario 'chaos: { may_fail: [db], longest_outage: 2s, longest_delay: 10ms }' >chaos.yaml
t hunt chaos.yaml --store $W/chaos --runs 100 --keep-going && gone "no outage of 10 s in 100 seeds"
grep -q 'no answer to' $W/out || unsure "$(said 3)"
bug "with longest_outage: 2s the server was silent for 10 s: $(grep -A1 '^failed:' $W/out | tr '\n' ' ')"
