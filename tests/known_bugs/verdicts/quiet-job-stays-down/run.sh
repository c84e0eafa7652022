#!/bin/bash
# A background server gives up on a full disk with 0. Its launcher has met the error since, so it isn't started again.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
starts() {
  cat > s.yaml <<END
general: { stop_time: 30s }
hosts: { db: { processes: [{ path: /bin/bash, args: [-c, 'echo start; $2'] }] } }
faults: [{ do: disk_full, at: 0s, for: 5s }]
END
  "$T" run s.yaml --workers 1 --out "$1" >&2 && cat "$1"/hosts/db/*.stdout | grep -c start
}
server='(echo x > f && sleep 99; sleep 0.2; exit 0) &'
[ "$(starts control "$server sleep 0.5")" = 2 ] || exit 2
case $(starts run "$server sleep 0.1; echo 1 > pid; sleep 0.5") in 1) exit 1 ;; 2) exit 0 ;; *) exit 2 ;; esac
