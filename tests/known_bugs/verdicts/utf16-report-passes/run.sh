#!/bin/bash
# A failed assertion that is logged in UTF-16, to a file and to stderr, is not heard.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/app.py <<'END'
import logging, sys
sys.stderr.reconfigure(encoding="utf-16")
logging.basicConfig(handlers=[logging.StreamHandler(), logging.FileHandler("app.log", encoding="utf-16")])
try:
    assert False, "two leaders"
except AssertionError:
    logging.exception("failed")
END
echo '{general: {stop_time: 20s}, hosts: {host: {processes: [{path: /usr/bin/python3, args: [-u, /scenario/app.py]}]}}}' > scenario/it.yaml
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 1) exit 0 ;; 0) exit 1 ;; *) exit 2 ;; esac
