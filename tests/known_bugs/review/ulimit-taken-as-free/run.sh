#!/bin/bash
# Under `ulimit -u`, a run that would fit packed gives no result if the user's other processes hold part of the limit.
# With a lower limit and no other processes, which leaves as many ids, Tidelock packs by itself and passes.
# Cause: engine/src/machine/mod.rs, process_limits takes the whole of RLIMIT_NPROC as free. The other three limits
# subtract what is in use. A refused fork is then an error, and no Change::Pack.
# Fix: subtract the user's tasks, and begin again packed when a host's fork is refused.
. "$(dirname "$0")/../../lib/alone.sh"
. "$(dirname "$0")/../../lib/common.sh"
echo 'int sleep(int); int main(void) { sleep(1); return 0; }' > guest.c
cc -O1 -fPIE -pie -w -o guest guest.c || unsure "no compiler"
cat > s.yaml <<'Y'
general: { stop_time: 5s }
hosts:
  peer: { count: 200, processes: [{ path: ./guest }] }
Y
cp "$T" "$W/tidelock"; mkdir "$W/runs"
user=$((57000 + RANDOM % 4000))
chown -R $user "$W"; chmod 755 "$W"
as_user=(setpriv --reuid=$user --regid=$user --clear-groups)
run() {
    rm -rf "$XDG_CACHE_HOME"
    timeout -k 5 60 prlimit --nproc="$1" "${as_user[@]}" \
        "$W/tidelock" run s.yaml --workers 1 --out "$W/runs/$2.run" >"$W/out" 2>&1 </dev/null
}
run 150 control || unsure "the control failed: $(said 2)"
sleepers=()
for _ in $(seq 250); do "${as_user[@]}" sleep 100 & sleepers+=($!); done
sleep 1
run 400 crowded; rc=$?
kill "${sleepers[@]}"; wait
[ $rc = 0 ] && gone "it packed by itself"
bug "with 150 of 400 ids free it exits with $rc, and with 150 of 150 it passes: $(said 2)"
