#!/bin/bash
# A line of one-letter words with NULs between them looks like UTF-16, and the ordinary report after it is not heard.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/app.sh <<'END'
printf 'a\0b\0\nAssertionError: two leaders\n' >&2
END
echo '{general: {stop_time: 1s}, hosts: {host: {processes: [{path: sh, args: /scenario/app.sh}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 1) exit 0 ;; 0) exit 1 ;; *) exit 2 ;; esac
