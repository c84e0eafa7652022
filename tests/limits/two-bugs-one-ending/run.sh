#!/bin/bash
# A program has two bugs that end alike. A run fails of the first, which hides the second. `shrink` leaves
# out the first one's fault, so its result fails even with that bug fixed, though the original then passes.
tidelock=$(realpath "$1")
folder=$(mktemp -d) || exit 2
trap 'rm -rf "$folder"' EXIT
cd "$folder" || exit 2
export XDG_CACHE_HOME=$folder/cache

write_app() {
    echo "sleep 2; set -- \$(date '+%H %Y'); [ \$1 = 00 ] || exit $1; [ \$2 = 2027 ] || exit 7" > app
}
cat > scenario.yaml <<'END'
general: { stop_time: 5s }
hosts: { host: { processes: [{ path: sh, args: /scenario/app }] } }
faults: [{ do: clock_jump, at: 1s, by: 400d }, { do: clock_jump, at: 1s, by: 1h }]
END
write_app 7
"$tidelock" run scenario.yaml --out whole
[ $? = 1 ] || exit 2
"$tidelock" shrink whole --jobs 1 --out small > small.yaml || exit 2
write_app 0
"$tidelock" run scenario.yaml --out whole-fixed || exit 2
"$tidelock" run small.yaml --out small-fixed
