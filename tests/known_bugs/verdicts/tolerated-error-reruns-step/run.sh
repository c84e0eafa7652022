#!/bin/bash
# A step's background job does its work, though a grandchild can't write an optional file. The step is run again, and fails.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
writing() {
  cat > step.sh <<END
mkdir made || exit
sleep 2
(sh -c '(echo x > $2); true'; sleep 1; echo done) &
sleep 2
wait
END
  "$T" run s.yaml --workers 1 --out "$1"
}
cat > s.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: /bin/sh, args: /scenario/step.sh }
faults: [{ do: disk_full, at: 1s, for: 5s }]
END
writing control /dev/null || exit 2
writing run optional
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
