#!/bin/bash
# A hunt on a fleet goes on for many times its --core-time if its first run was a cheap one, as when that ends early. It orders two
# rounds for all workers at that run's price, and then waits for every one of them, although its own progress line shows the budget
# long spent. The same hunt on one machine stops at 5% or 1 s over. The excess grows with the fleet, up to 50,000 runs.
# Cause: crates/hunt/src/budget.rs. `run_out_on_fleet` compares only the jobs that have taken over 10 s with `Budget::allowance`, and that
# never falls below the overrun, since it subtracts with saturation. So results that have come in never end a hunt, whatever they cost.
# Fix: end it as soon as `spent` plus the slow jobs exceeds the core time and its overrun, and let the number of outstanding runs
# grow only with the number that have ended.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"

# The guest computes for about two seconds, unless its seed draws the given word.
cat > "$W/uneven.c" <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
int main(int count, char **words) {
    unsigned word;
    volatile unsigned sum = 0;
    getrandom(&word, sizeof word, 0);
    printf("%u\n", word);
    if (word == strtoul(words[1], 0, 10)) return 0;
    for (int round = 0; round < 1600; round++) {
        for (int step = 0; step < 1000000; step++) sum = sum * 31 + step;
        usleep(100);
    }
    return 0;
}
END
cc -O1 -w -o uneven "$W/uneven.c" || unsure "can't build"
write() { printf 'general: { stop_time: 60s }\nhosts:\n  a:\n    processes: [{ path: ./uneven, args: "%s" }]\n' "$2" > "$1.yaml"; }
write even 0
t run even.yaml --chaos --seed 1 --out "$W/first.run" || unsure "no run: $(said)"
write uneven "$(cat "$W"/first.run/hosts/a/*.stdout)"
start_fleet 1 2
for it in {1..8}; do worker w$it --jobs 1; done

# keeps NAME WORDS...: succeeds if that hunt spends under twice its 8 core-s.
keeps() {
    local name=$1; shift
    LIMIT=140 t hunt "$@" --core-time 8s --json --quiet
    story=$(grep '^{' "$W/out" | jq -r 'select(.cpu_total_s) | "exit \(.exit_status) after \(.results | length) runs and \(.cpu_total_s | round) of 8 core-s; the first cost \(.results[0].cpu_s)"')
    [ -n "$story" ] || unsure "$name: $(said)"
    echo "$name: $story"
    grep '^{' "$W/out" | jq -e '.cpu_total_s < 16' >/dev/null
}
keeps "on one machine" uneven.yaml --store "$W/local.store" --jobs 2 || unsure "it overspends on one machine too"
keeps "on the fleet, with an ordinary first run" even.yaml --fleet "$PLAN" --store even || unsure "it overspends with even runs too"
keeps "on the fleet" uneven.yaml --fleet "$PLAN" --store uneven && gone "$story"
bug "$story"
