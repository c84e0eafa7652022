#!/bin/bash
# What goes wrong: a server that is to run on exits with 0 at once, and the run passes since its exporter listens.
# The cause: with no `ready`, those are the very calls of a server that goes into the background.
. "$(dirname "$(realpath "$0")")/../lib/common.sh"

cat > app.sh <<'END'
[ "$1" = plain ] && port=9100
perl -MIO::Socket -e '$s = IO::Socket::INET->new(LocalPort => $ARGV[0], Listen => 1) if @ARGV; sleep 99' $port &
exec true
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
[ $status = 0 ] && broken "the server's exit passed"
[ $status = 1 ] && fixed "it fails the run"
unknown "exit status $status"
