#!/bin/bash
# A Rust server's panic hook writes to a file of its own. It fails an assertion and is restarted. The run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" || exit 2
cat > "$work/app.rs" <<'END'
fn main() {
    std::panic::set_hook(Box::new(|it| std::fs::write("panic.log", format!("{it}\n")).unwrap()));
    std::thread::sleep(std::time::Duration::from_secs(20));
    assert_eq!(1, 2);
}
END
rustc "$work/app.rs" -o "$work/scenario/app" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: ./app, restart: always, expected_final_state: running }
END
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
