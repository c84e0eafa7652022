#!/bin/bash
# A handler of `wsgiref` meets a defect. The library prints its stack and serves on, and the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: python3, args: -BS /scenario/app.py, expected_final_state: running }
END
cat > scenario/app.py <<'END'
import socket, wsgiref.simple_server
server = wsgiref.simple_server.make_server('127.0.0.1', 80, lambda request, respond: None.name)
client = socket.create_connection(('127.0.0.1', 80))
client.send(b'GET / HTTP/1.0\r\n\r\n')
server.serve_forever()
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
