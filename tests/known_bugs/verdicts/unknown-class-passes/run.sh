#!/bin/bash
# A class that a server has defined from bytes fails an assertion. That is logged to a file, the server is restarted, and the run passes.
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
cat > Plugin.java <<'END'
public class Plugin implements Runnable {
    public void run() { throw new AssertionError("two leaders"); }
}
END
cat > App.java <<'END'
class App extends ClassLoader {
    public static void main(String[] arguments) throws Exception {
        var code = new java.io.FileInputStream("/scenario/plugin").readAllBytes();
        var plugin = new App().defineClass("Plugin", code, 0, code.length);
        Thread.sleep(20_000);
        try {
            ((Runnable) plugin.getConstructor().newInstance()).run();
        } catch (Error error) {
            error.printStackTrace(new java.io.PrintStream("errors.log"));
            System.exit(1);
        }
    }
}
END
javac -d scenario App.java Plugin.java && mv scenario/Plugin.class scenario/plugin || exit 2
"$tidelock" run scenario/it.yaml --workers 1 --out run
case $? in 0) exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
