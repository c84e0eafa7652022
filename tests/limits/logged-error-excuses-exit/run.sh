#!/bin/bash
# A script lets a failed write's error go to its standard error, ignores it, and exits for another reason without a word.
# One that ends with `|| exit 1` makes the same calls, and is right. See journal/bugs/discarded-error-excuses-exit.md.
tidelock=$(realpath "$1") && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/server.sh <<'END'
[ "$(date +%S)" = 00 ] || exec sleep 99
[ -z "$1" ] || exec 2> "$1"
echo x > data
[ -e data ] || exit 1
exec sleep 99
END
status() {
    cat > scenario/it.yaml <<END
general: { stop_time: 20s }
hosts: { db: { processes: [{ path: bash, args: /scenario/server.sh $2, expected_final_state: running }] } }
faults: [{ do: disk_full, at: 0s, for: 5s }]
END
    "$tidelock" run scenario/it.yaml --out "$1" > /dev/null 2>&1
    echo $?
}
[ "$(status control /dev/null)" = 1 ] || { echo "the control doesn't fail"; exit 2; }
case $(status heard) in
    0) echo "the run passes"; exit 1 ;;
    1) exit 0 ;;
    *) exit 2 ;;
esac
