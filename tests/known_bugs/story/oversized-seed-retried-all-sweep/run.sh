#!/bin/bash
# Where two workers share a host's name, a seed that fits no worker is tried again and again for as long as the sweep has other seeds. It
# leaves no record, keeps one worker busy and its memory exhausted all that time, and is set aside only after all others have finished.
# Cause: sweep/src/runner.rs, record_failed_attempt, records no lack of room while the job has neighbours. dispatch/src/crowding.rs, adjust_limit,
# then lowers the host's limit to one, but the neighbour's next finished job raises it to two, before the seed is handed out again.
# Fix: remember which run was crowded, and keep the limit down until that one has had its turn alone.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/small.sh"
cat > guest.c <<'C'
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
/* With one random word it keeps using 300 MiB. */
int main(int count, char **words) {
    unsigned word;
    getrandom(&word, sizeof word, 0);
    printf("%u\n", word);
    volatile char *table = word == atol(words[1]) ? malloc(300 << 20) : 0;
    for (int round = 0; table && round < 400; round++)
        for (long at = 0; at < 300 << 20; at += 4096)
            if (table[at] = 1, at % (1 << 20) == 0) usleep(100);
    for (int step = 0; step < 100; step++, usleep(100))
        for (volatile int work = 0; work < 1000000; work++) {}
}
C
cc -O1 -o guest guest.c || unsure "no compiler"
scenario() { echo "{ general: { stop_time: 300s }, hosts: { a: { processes: [{ path: ./guest, args: '$1' }] } } }" > s.yaml; }
scenario 0; t run s.yaml --seed 2 --out "$W/2.run" || unsure "$(said)"
scenario "$(cat "$W"/2.run/hosts/a/*stdout)"
start_fleet
machine one 160; machine two 160
# sweep STORE HOST HOST SEEDS: leaves in $tries how often seed 2 was begun.
sweep() {
    local it names=("$2" "$3")
    for it in 0 1; do
        (enter "$([ $it = 0 ] && echo one || echo two)"; exec setsid unshare -u sh -c 'hostname "$0" && exec "$@"' "${names[it]}" \
            "$T" worker --fleet "$W/plans/worker.json" --jobs 1 --cache "$W/w$it.cache" > "$W/$1-$it.log" 2>&1) & PID[w$it]=$!
    done
    LIMIT=130 t sweep s.yaml --seeds "1..$4" --rerun-percent 0 --store "$1" --fleet "$PLAN"
    slay w0; slay w1
    tries=$(cat "$W/$1"-?.log | grep -c '"seed":2,.*\(out of memory\|lack of memory\|SIGKILL\)')
    echo "$1: seed 2 has lacked memory $tries times; $(said)"
}
sweep control one two 100
[ $tries -ge 1 ] && [ $tries -le 6 ] || unsure "the control, with two hosts' names, failed"
sweep story one one 100
[ $tries -le 8 ] && gone "it was set aside in time"
bug "the seed was tried $tries times"
