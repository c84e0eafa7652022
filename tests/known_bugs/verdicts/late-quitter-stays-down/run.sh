#!/bin/bash
# A background server gives up on a full disk with 0, but only once the fault is over. It isn't started again.
T=$(realpath "$1"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
export XDG_CACHE_HOME=$W/.tidelock-cache
starts() {
  cat > s.yaml <<END
general: { stop_time: 30s }
hosts: { db: { processes: [{ path: /bin/bash, args: [-c, 'echo start; (echo x > f && sleep 99; sleep 2; exit 0) & sleep 3'] }] } }
faults: [{ do: disk_full, at: 0s, for: $2 }]
END
  "$T" run s.yaml --workers 1 --out "$1" >&2 && cat "$1"/hosts/db/*.stdout | grep -c start
}
[ "$(starts control 5s)" = 2 ] || exit 2
case $(starts run 1s) in 1) exit 1 ;; 2) exit 0 ;; *) exit 2 ;; esac
