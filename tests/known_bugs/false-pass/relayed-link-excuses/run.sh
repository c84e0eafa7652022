#!/bin/bash
# One thread prints a KeyError just before the link of another's chain. Only the copy that `cat` makes is searched, so the link excuses it.
tidelock=$(realpath "$1")
folder=$(mktemp -d) || exit 2
trap 'rm -rf "$folder"' EXIT
mkdir "$folder/scenario" && cd "$folder/scenario" || exit 2
cat > app.py <<'END'
import threading, traceback
def lookup():
    try:
        {}["colour"]
    except KeyError:
        print(traceback.format_exc(), end="")
try:
    try:
        raise ConnectionError
    except OSError:
        raise TimeoutError
except OSError as error:
    for part in traceback.format_exception(error):
        if "During handling" in part:
            other = threading.Thread(target=lookup)
            other.start()
            other.join()
        print(part, end="")
END
cat > scenario.yaml <<'END'
general: { stop_time: 20s }
hosts: { host: { processes: [{ path: bash, args: [-o, pipefail, -c, '/usr/bin/python3 -u /scenario/app.py | cat'] }] } }
END
"$tidelock" run scenario.yaml --workers 1 --out ../run
case $? in
    0) exit 1 ;;
    1 | 3) exit 0 ;;
    *) exit 2 ;;
esac
