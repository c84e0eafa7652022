#!/bin/bash
# A client logs the handled traceback of a server on its host, which is a zipapp. The client is blamed for it.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir -p "$work/scenario/server" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/server/__main__.py <<'EOF'
import socket, traceback
server = socket.create_server(("", 5000))
while True:
    with server.accept()[0] as peer:
        try: len(5)
        except TypeError: peer.sendall(traceback.format_exc().encode())
EOF
python3 -m zipapp scenario/server -o scenario/server.pyz || exit 2
cat > scenario/client.py <<'EOF'
import logging, socket, sys, time
logging.basicConfig(filename="log")
time.sleep(20)
try: raise ConnectionError("the server said:\n" + socket.create_connection(("localhost", 5000)).recv(9999).decode())
except ConnectionError: logging.exception("giving up")
sys.exit(1)
EOF
run() {
    cat > scenario/it.yaml <<EOF
general: { stop_time: 30s }
hosts:
  db:
    processes:
      - { path: python3, args: -BS /scenario/$1, expected_final_state: running }
      - { path: python3, args: -BS /scenario/client.py, restart: always, expected_final_state: running }
EOF
    "$tidelock" run scenario/it.yaml --workers 1 --out out-$1
}
run server || exit 2
run server.pyz
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
