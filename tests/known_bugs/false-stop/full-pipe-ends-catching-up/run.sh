#!/bin/bash
# A poller prints into a pipe that nobody drains. It fills the pipe while it catches up, which is taken for the end of a job.
tidelock=$(realpath "$1") tests=$(realpath "$(dirname "$0")/../../..") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work/scenario" || exit 2
cc -O1 -pthread -D_GNU_SOURCE -I "$tests/guests" -o relay "$tests/programs/relay.c" || exit 2
cat > it.yaml <<'END'
general: { stop_time: 5s }
hosts:
  host:
    processes:
      - path: sh
        args: [-c, '/scenario/relay beat 1600 | { head -n 100 > /dev/null; sleep 999; }']
        expected_final_state: running
END
"$tidelock" run it.yaml --workers 1 --out ../run
case $? in 0) exit 0 ;; 3) exit 1 ;; *) exit 2 ;; esac
