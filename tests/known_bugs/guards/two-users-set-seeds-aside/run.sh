#!/bin/bash
# Two users who sweep into one folder at once, a team's folder with a common group and umask 002, have healthy seeds set aside with
# "cache/contents/HASH: Permission denied", and exit with 4. One after the other they work, and so do two commands of one user.
# Cause: all writers use the store's cache/ (Sweep::local_cache in crates/store/src/location.rs), whose files ContentFolder makes with
# mode 600 though all else in the store has 664. Each user takes the other's file for missing, and renames its own over it.
# Fix: give each user a folder of its own in cache/, or give those files the mode of the store's inputs.
. "$(dirname "$0")/../../lib/common.sh"
[ "$(id -u)" = 0 ] || unsure "needs root, to become two users"
cat > s.yaml <<'END'
general: { stop_time: 5s }
hosts: { a: { processes: [{ path: bash, args: [-c, 'seq 3 | sort | cat; ls / | wc'] }] } }
END
one=$((56000 + RANDOM % 3000)); other=$((one + 1))
cp "$T" "$W/tidelock"; chmod 755 "$W"; chmod -R a+rX .
install -d -m 2775 -g $one "$W/team"; install -d -o $one "$W/$one"; install -d -o $other "$W/$other"
# sweep USER SEEDS STORE LOG
sweep() {
    umask 002
    HOME=$W/$1 TMPDIR=$W/$1 XDG_CACHE_HOME= XDG_STATE_HOME= timeout 60 setpriv --reuid="$1" --regid="$1" --groups $one \
        "$W/tidelock" sweep s.yaml --seeds "$2" --store "$W/team/$3" --jobs 2 >"$W/$4" 2>&1 </dev/null
}
# both SECOND_USER STORE: succeeds if both sweeps do.
both() {
    sweep $one 1..60 "$2" first & local first=$!
    sweep "$1" 61..120 "$2" second; rc=$?
    wait $first || rc=$?
    cat "$W/first" "$W/second" >"$W/out"; return $rc
}
both $one control || unsure "two commands of one user: $(said 2)"
sweep $one 1..5 turns out && sweep $other 6..10 turns out || unsure "two users in turn: $(said 2)"
for try in $(seq 10); do
    both $other "shared$try" && continue
    grep -q 'Permission denied' "$W/out" || unsure "exit $rc: $(said 2)"
    bug "in try $try a sweep exits with $rc: $(grep -m1 'Permission denied' "$W/out" | sed "s|$W/||" | cut -c1-200)"
done
gone "all seeds of ten pairs of sweeps have passed"
