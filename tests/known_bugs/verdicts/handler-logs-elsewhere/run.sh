#!/bin/bash
# A server's handler of uncaught exceptions logs an AssertionError to a file, and exits. It is restarted, and the run passes.
tidelock=$(realpath "$1") work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/scenario" && cd "$work" || exit 2
export XDG_CACHE_HOME=$work/cache
cat > scenario/it.yaml <<'END'
general: { stop_time: 30s }
hosts:
  db:
    processes:
    - { path: java, args: -cp /scenario App, restart: always, expected_final_state: running }
END
cat > App.java <<'END'
class App {
    public static void main(String[] arguments) throws Exception {
        var log = new java.io.PrintStream("errors.log");
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> {
            error.printStackTrace(log);
            System.exit(1);
        });
        Thread.sleep(20_000);
        throw new AssertionError("two leaders");
    }
}
END
javac -d scenario App.java || exit 2
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
