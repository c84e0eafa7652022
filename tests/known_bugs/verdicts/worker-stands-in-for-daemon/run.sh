#!/bin/bash
# What goes wrong: the master of a daemon exits with 0 after 5 s, and the run passes since one worker lives on.
# The cause: a daemon that forks twice hands its socket on alike, and only a listed process with a `ready` must do that promptly.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

cat > app.sh <<'END'
[ "$1" = plain ] && workers=1 || workers=2
perl -MIO::Socket -e '$s = IO::Socket::INET->new(LocalPort => 7000, Listen => 1); fork or sleep 99 for 1..$ARGV[0]; sleep 5' $workers &
END
scenario() {
    cat <<END
general: { stop_time: 10s }
hosts: { db: { processes: [{ path: bash, args: /scenario/app.sh $1, expected_final_state: running, ready: { port: 7000 } }] } }
END
}
scenario control > control.yaml
scenario plain > plain.yaml
simulate control
[ $status = 1 ] || unknown "the control has exit status $status"
simulate plain
[ $status = 0 ] && broken "the master's exit passed"
[ $status = 1 ] && fixed "it fails the run"
unknown "exit status $status"
