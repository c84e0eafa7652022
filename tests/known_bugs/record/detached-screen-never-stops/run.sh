#!/bin/bash
# With `--screen --detach`, a sampled screen that disagrees with its exact run changes nothing for the store. Only the one worker that saw
# it stops screening. The order still asks for screens, the seeds that were screened stay so, and `results` and `report` show them as
# passes with exit 0 and no warning, though the ledger has the disagreement. Here one of them fails in a plain run.
# Cause: only `Submitter::heed_screen_of` (crates/sweep/src/submitter/screens.rs) acts on a disagreement. The dispatcher's `Agenda` never
# looks at one, and `results` (crates/cli/src/commands/results.rs) names only a screen's own failures.
# Fix: let the dispatcher drop `screens` from a sweep's lanes once any history has a disagreement, and have `results` say so.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
. "$HERE/../lib/fleet.sh"

# In every seed but the first, the guest runs generated code whose result differs between a screen and an exact run. It fails on the
# result that an exact run of seed 7 has.
cat > "$W/jit.c" <<'END'
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/random.h>
int main(int count, char **words) {
    unsigned word;
    getrandom(&word, sizeof word, 0);
    printf("%u\n", word);
    if (count < 2 || word == strtoul(words[1], 0, 10)) return 0;
    unsigned char rdrand_ret[] = {0x0f, 0xc7, 0xf0, 0xc3};
    void *code = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(code, rdrand_ret, sizeof rdrand_ret);
    unsigned drawn = ((unsigned (*)(void))code)();
    printf("%u\n", drawn);
    for (int it = 2; it < count; it++) if (drawn == strtoul(words[it], 0, 10)) return 1;
    return 0;
}
END
cc -O1 -w -o jit "$W/jit.c" || unsure "can't build"
jit() { printf 'general: { stop_time: 60s }\nhosts:\n  a:\n    processes: [{ path: ./jit, args: "%s" }]\n' "$*" > jit.yaml; }
line() { rm -rf "$W/one.run"; t run jit.yaml --seed "$1" --out "$W/one.run" || unsure "no run: $(said)"; sed -n "$2p" "$W"/one.run/hosts/a/*.stdout; }
jit; first=$(line 1 1)
jit "$first"; bad=$(line 7 2)
jit "$first" "$bad"
t run jit.yaml --seed 7 --out "$W/seven.run"; [ $rc = 1 ] || unsure "seed 7 doesn't fail in a plain run"

start_fleet 1 2
worker w --jobs 1
t sweep jit.yaml --seeds 1..200 --screen --fleet "$PLAN" --store control
[ $rc = 1 ] || unsure "the attached sweep didn't find the failure: $(said)"
grep -q 'screening stops' "$W/out" || unsure "no screen disagrees on this machine"

t sweep jit.yaml --seeds 1..200 --screen --fleet "$PLAN" --store left --detach || { [ $rc = 2 ] && gone "refused: $(said)"; unsure "$(said)"; }
within 90 eval '[ "$(count left pending)" = 0 ]' || unsure "the detached sweep didn't end"
[ "$(grep -c 'screening stops' "$W/w.log")" = 2 ] || unsure "no screen of the detached sweep disagreed"
seven() { rows left | jq -r 'select(.seed == 7) | .outcome // .state'; }
within 30 eval '[ "$(seven)" = failed ]' && gone "the screened seeds were run exactly"
t results left --fleet "$PLAN" && ! grep -qi 'warn\|disagree' "$W/out" || gone "results doesn't pass them in silence: $(said 2)"
bug "a sample has disagreed, and seed 7, which fails, is still $(seven); results exits with 0 and says: $(said)"
