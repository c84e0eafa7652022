#!/bin/bash
# A server panics for a lost write, and its message quotes the last error that it saw. It is restarted, and the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: ./app, restart: always, expected_final_state: running }
END
cat > app.go <<'END'
package main

import "time"

func main() {
	time.Sleep(20 * time.Second)
	panic("a confirmed write was lost; last error: connection refused")
}
END
go build -o scenario/app app.go || exit 2
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
