#!/bin/bash
# What goes wrong: a daemon says that it has failed, and replaces itself with a `grep` that finds nothing. The run passes.
# The cause: what it wrote before `exec` is forgotten, so it looks like the filter of `tee >(grep ERROR)`.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

cat > app.sh <<'END'
setsid -f perl -e 'sleep 2; warn qq(fatal: bad state\n); exec qw(grep -q word /dev/null) if $ARGV[0] eq q(plain); exit 1' "$1"
exec sleep 99
END
scenario() {
    cat <<END
general: { stop_time: 10s }
hosts: { db: { processes: [{ path: bash, args: /scenario/app.sh $1, expected_final_state: running }] } }
END
}
scenario control > control.yaml
scenario plain > plain.yaml
simulate control
[ $status = 1 ] || unknown "the control has exit status $status"
simulate plain
[ $status = 0 ] && broken "the daemon's failure passed"
[ $status = 1 ] && fixed "it fails the run"
unknown "exit status $status"
