#!/bin/bash
# A script tests for a feature with `assert`. Its server then fails for a good reason, and is blamed for that assertion.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
after() {
  cat > start.sh <<END
mkdir tried || exec sleep 99
python3 -c '$2' 2> /dev/null
cat missing || exit
END
  "$T" run s.yaml --workers 1 --out "$1"
}
cat > s.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: /bin/sh, args: /scenario/start.sh, restart: on_failure, expected_final_state: running }
END
after control 'exit(1)' || exit 2
after run 'assert False'
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
