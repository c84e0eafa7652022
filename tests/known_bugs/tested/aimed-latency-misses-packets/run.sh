#!/bin/bash
# A `link` fault with `peers` (or `direction` or `ports`) adds 500 ms between a and b from 2 s to 3 s. Datagrams that leave a's uplink in
# the fault's last 400 ms reach b with none of that, and overtake earlier ones; those that left in the 400 ms before it get it instead.
# A fault that is shorter than the path misses every packet that is sent to its host during it. `verify` says that all kept to their latency.
# Cause: net/src/node/ingress.rs (`intercepts`, `draw_impairment`) asks which impairments are in force when a packet has crossed the downlink,
# and net/src/node/mod.rs (`propagate`) when it joins the uplink's queue. trace/src/verify/host.rs knows only the latencies of the world's table.
source "$(dirname "$(realpath "$0")")/../../lib/common.sh"
cat > stamp.c <<'C'
#include <arpa/inet.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static long now_ms(void) { struct timespec t; clock_gettime(CLOCK_REALTIME, &t); return t.tv_sec % 60 * 1000 + t.tv_nsec / 1000000; }
int main(int count, char **words) {
    int s = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in at = {AF_INET, htons(9)};
    long sent;
    if (count == 1)
        for (bind(s, (void *)&at, sizeof at); recv(s, &sent, sizeof sent, 0) > 0; fflush(stdout)) printf("%ld %ld\n", sent, now_ms() - sent);
    at.sin_addr.s_addr = inet_addr(words[1]);
    usleep(50000);
    for (int i = 0; i < 40; i++, usleep(100000)) sent = now_ms(), sendto(s, &sent, sizeof sent, 0, (void *)&at, sizeof at);
}
C
cc -o stamp stamp.c || unsure "no compiler"
# Counts the datagrams that were sent during the fault, and those of them that took less than 900 ms.
count() {
    cat > s.yaml <<Y
general: { stop_time: 6s }
host_option_defaults: { latency: 200ms }
hosts:
  a: { processes: [{ path: ./stamp, args: '{address:b}' }] }
  b: { processes: [{ path: ./stamp, expected_final_state: running }] }
faults: [{ do: link, hosts: b, at: 2s, for: 1s, $2 }]
Y
    t run s.yaml --out "$W/$1" || unsure "$(said)"
    read -r during early < <(awk '$1 >= 2000 && $1 < 3000 { n++; e += $2 < 899 } END { print n + 0, e + 0 }' "$W/$1"/hosts/b/*.stdout)
    [ "$during" = 10 ] || unsure "$during datagrams were sent during the fault"
}
count whole "latency: 700ms"
[ "$early" = 0 ] || unsure "datagrams are early under a fault of the whole link too"
count aimed "peers: a, latency: 500ms"
[ "$early" = 0 ] && gone "all took 900 ms"
t verify "$W/aimed"
bug "$early of 10 datagrams sent during the fault took 400 ms, and not 900; verify: $(said)"
