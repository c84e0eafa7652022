#!/bin/bash
# What goes wrong: XDG_CACHE_HOME is a new folder in the project, as is usual in CI, and the umask is 077. A guest that lists
#   the project, as Python does, gets exit 2 for the folder that Tidelock itself has just made.
# The promise: what Tidelock keeps beside a scenario changes nothing.
# The cause: `make_parent` in inputs/src/cache.rs makes a hidden folder with no label, and `Folder::is_ours` refuses a private one.
# A fix: none is known. journal/testing-the-engine.md has what was weighed.
. "$(dirname "$(realpath "$0")")/../../known/lib/common.sh"
chmod 755 . && export XDG_CACHE_HOME=$PWD/.cache
try() {
    rm -rf .cache && umask "$1"
    simulate "$1" <<< "{ general: { stop_time: 5s }, hosts: { host: { processes: [{ path: ls, args: /scenario }] } } }"
}
try 022
[ $status = 0 ] || unsure "the control exited with $status"
try 077
[ $status = 0 ] && gone "the run passed"
grep -q "is Tidelock's own" "$work/077.said" && present "the run was refused"
unsure "the run exited with $status"
