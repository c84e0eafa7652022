#!/bin/bash
# A server ignores a failed write, and soon exits because that record is missing. Its message has the stale `errno`.
# One that confirms records only after that look makes the same calls, and is right. See journal/bugs/mishandled-error-excused.md.
tidelock=$(realpath "$1") && work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/server.pl <<'END'
open F, ">data";
for ($records = 1; ; $records++) {
    syswrite F, "x" x 4096;
    $error = $ARGV[0] eq "named" ? ": $!" : "";
    select undef, undef, undef, 0.05;
    warn("fatal: a record is missing$error\n"), exit 1 if (-s "data") < $records * 4096;
}
END
status() {
    cat > scenario/it.yaml <<END
general: { stop_time: 20s }
hosts: { db: { processes: [{ path: perl, args: /scenario/server.pl $1, expected_final_state: running }] } }
faults: [{ do: io_error, at: 5s, for: 2s, files: data }]
END
    "$tidelock" run scenario/it.yaml --out "$1" > /dev/null 2>&1
    echo $?
}
[ "$(status control)" = 1 ] || { echo "the control doesn't fail"; exit 2; }
case $(status named) in
    0) echo "the run passes"; exit 1 ;;
    1) exit 0 ;;
    *) exit 2 ;;
esac
