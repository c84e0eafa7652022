#!/bin/bash
# A server rotates its old log, which has a panic from before the run, and serves on. The run could not be decided.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" || exit 2
cat > "$work/app.rs" <<'END'
fn main() {
    let path = std::env::args().nth(1);
    assert!(path.is_some());
    std::fs::write("log.1", std::fs::read(path.unwrap()).unwrap()).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(99));
}
END
rustc "$work/app.rs" -o "$work/scenario/app" && cd "$work" || exit 2
scenario/app 2> scenario/log
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: ./app, args: /scenario/log, expected_final_state: running }
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 0 ;; 1) exit 1 ;; *) exit 2 ;; esac
