#!/bin/bash
# `trace perfetto` costs the square of the threads and processes that a host has ever had. A server that starts a thread for each of
# 100,000 requests is simulated in 1 core-second and listed by `trace syscalls` in 1, but its export takes 31.
# Cause: trace/src/show/perfetto.rs, Timeline::number, searches a Vec of all the host's tracks, from its end, for each record.
# Fix: a map from tracks to numbers.
. "$(dirname "$0")/../../lib/common.sh"
cat > guest.c <<'C'
#include <pthread.h>
#include <stdlib.h>
static void *serve(void *request) { return request; }
int main(int count, char **words) {
    pthread_t thread;
    for (int left = atoi(words[1]); left--;)
        if (pthread_create(&thread, 0, serve, 0) || pthread_join(thread, 0)) return 1;
}
C
cc -O1 -pthread -o guest guest.c || unsure "no compiler"
milliseconds() {
    local TIMEFORMAT='%U %S'
    { time timeout 150 "$T" trace "$@" >/dev/null 2>"$W/out"; } 2>"$W/time" && awk '{ print int(1000 * ($1 + $2)) }' "$W/time"
}
for threads in 10000 80000; do
    echo "{ general: { stop_time: 60s }, hosts: { server: { processes: [{ path: ./guest, args: $threads }] } } }" > s.yaml
    t run s.yaml --out "$W/$threads.run" || unsure "the run failed: $(said 2)"
    listed[threads]=$(milliseconds syscalls "$W/$threads.run") || unsure "the control failed: $(said 2)"
    exported[threads]=$(milliseconds perfetto "$W/$threads.run" --out "$W/$threads.json") || unsure "$(said 2)"
done
[ "${listed[80000]}" -lt $((16 * listed[10000])) ] || unsure "the control grows from ${listed[10000]} to ${listed[80000]} ms"
[ "${exported[80000]}" -lt $((16 * exported[10000])) ] && gone "eight times the threads take ${exported[80000]} ms for ${exported[10000]}"
bug "eight times the threads take ${exported[80000]} ms to export for ${exported[10000]}, and ${listed[80000]} for ${listed[10000]} to list"
