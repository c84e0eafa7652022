#!/bin/bash
# In a forked sweep, a seed that has once been `waiting` for a file is made again from time zero, though its machine has the snapshot.
# That takes only plain use. With bench/peers in Go, the submitter's trial ended before the first look at /etc/mdns.allow, and two workers ran into
# that with all 20 seeds before the submitter had supplied it, so none could use the fork. In a tenth of examples/tor with crashes, 3 of the first
# 5 seeds waited for /usr/local/sbin/sleep, which only a restart looks for, and the submitter made one of them from zero beside its own snapshot.
# Cause: store/src/history.rs, has_failed_attempts, counts Event::Waiting, and a takeover too. So the job is_retry (submitter/review.rs,
# run_here; dispatch/src/choose.rs, job_for), which makes it cold (sweep/src/runner.rs, make_runs), and simulator/serve.rs then drops
# its snapshots. It makes no bets either.
# Fix: count only attempts that gave no result.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/small.sh"
cat > guest.c <<'C'
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
/* It has a dear start, and after the fork looks for one of so many files. */
int main(int count, char **words) {
    for (int step = 0; step < 100; step++, sleep(1))
        for (volatile int work = 0; work < 3000000; work++) {}
    unsigned word;
    char path[64];
    sleep(100), getrandom(&word, sizeof word, 0);
    sprintf(path, "/scenario/case%u", word % atoi(words[1]));
    access(path, R_OK);
}
C
cc -O1 -o guest guest.c || unsure "no compiler"
start_fleet
worker w --jobs 1
# Leaves in $cold how many of the later seeds have begun at zero.
sweep() {
    echo "{ general: { stop_time: 300s }, hosts: { a: { processes: [{ path: ./guest, args: '$2' }] } } }" > "$1.yaml"
    t sweep "$1.yaml" --seeds 1..7 --fork-at 150s --rerun-percent 0 --store "$1" --fleet "$PLAN" || unsure "$(said 2)"
    cold=0
    for seed in 2 3 4 5 6 7; do
        t fetch "$1" --seed $seed --out "$W/$1-$seed" --fleet "$PLAN" || unsure "$(said 2)"
        [ "$(jq '.restored_s == 150' "$W/$1-$seed/stats.json")" = true ] || cold=$((cold + 1))
    done
}
sweep control 1
[ $cold -le 1 ] || unsure "in the control, $cold seeds began at zero"
sweep story 1000
[ $cold -le 1 ] && gone "seeds that waited began at the snapshot"
bug "$cold of 6 later seeds began at time zero, on a machine that has the snapshot"
