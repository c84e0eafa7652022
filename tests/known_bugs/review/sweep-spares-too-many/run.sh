#!/bin/bash
# With few process ids, `run` packs a scenario and passes, but `sweep --jobs 1` sets the same seeds aside.
# Cause: sweep/src/admission/mod.rs, Admission::ids_to_spare leaves about two thirds of the ids to unpacked hosts.
# engine/src/machine/mod.rs, ids_for wants up to 100 more than those. Below some 270 ids the two rules disagree.
# Fix: one function for the ids that a plan needs, and its inverse for how many hosts may be spared.
. "$(dirname "$0")/../../lib/common.sh"
[ "$(id -u)" = 0 ] || unsure "needs root, to become a user with a limit of its own"
echo 'int sleep(int); int main(void) { sleep(1); return 0; }' > guest.c
cc -O1 -fPIE -pie -w -o guest guest.c || unsure "no compiler"
cat > s.yaml <<'Y'
general: { stop_time: 5s }
hosts:
  peer: { count: 300, processes: [{ path: ./guest }] }
Y
cp "$T" "$W/tidelock"; mkdir "$W/runs"
user=$((53000 + RANDOM % 4000))
chown -R $user "$W"; chmod 755 "$W"
limited() {
    rm -rf "$XDG_CACHE_HOME"
    timeout -k 5 80 prlimit --nproc=200 setpriv --reuid=$user --regid=$user --clear-groups \
        "$W/tidelock" "$@" >"$W/out" 2>&1 </dev/null
}
limited run s.yaml --workers 1 --out "$W/runs/a.run" || unsure "the control failed: $(said 2)"
limited sweep s.yaml --seeds 1..3 --jobs 1 --store "$W/runs/a.store" && gone "the sweep passed too"
grep -q 'hosts need' "$W/out" || unsure "$(said 2)"
bug "a run passes, and the sweep says: $(grep -m1 'hosts need' "$W/out" | cut -c1-200)"
