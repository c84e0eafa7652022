#!/bin/bash
# A step's background job tries every 5 ms until the disk has room, and ends well. The step is run again.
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
step() { echo "(until echo x > f; do sleep $1; done) 2> /dev/null & sleep 8; wait"; }
[ "$(starts control "$(step 0.3)")" = 1 ] || exit 2
case $(starts run "$(step 0.005)") in 1) exit 0 ;; 2) exit 1 ;; *) exit 2 ;; esac
