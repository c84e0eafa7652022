#!/bin/bash
# A thread ends of a refused connection, which is no report. But another's text cuts up its exception's line,
# and the copy that `cat` makes doesn't say who wrote which piece.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/app.py <<'END'
import logging, socket, threading
threading.Thread(target=lambda: [logging.warning("tick") for _ in range(300)]).start()
threading.Thread(target=lambda: socket.create_connection(("127.0.0.1", 9))).start()
END
echo '{general: {stop_time: 20s}, hosts: {host: {processes: [{path: bash, args: [-c, "/usr/bin/python3 -u /scenario/app.py 2>&1 | cat"]}]}}}' > scenario/it.yaml
for seed in $(seq 16); do
    "$tidelock" run scenario/it.yaml --workers 1 --seed "$seed" --out "run$seed"
    case $? in 0) ;; 1) exit 1 ;; *) exit 2 ;; esac
done
