#!/bin/bash
# What goes wrong: a program forks its daemon, tells it to go on by SIGUSR1 (as after writing the pid file), and exits with 0. The daemon
# fails to start: it complains on stderr and exits with 3. The run passes. It used to fail.
# Promise: the failure of a daemon fails the run.
# Cause: kernel/src/supervisor/daemons.rs is_dismissed, made for the saving child of Redis, excuses any status within a second of
# the parent's SIGUSR1 or SIGUSR2.
# Fix: excuse only an exit from inside the handler of that signal, and with no complaint on stderr.
# Controls: it fails if the signal is SIGWINCH, and passes if the daemon is sound.
T=$(realpath "$1") && W=$(mktemp -d) || exit 2
trap 'cd /; rm -rf "$W"' EXIT
export HOME=$W XDG_CACHE_HOME=$W/cache XDG_STATE_HOME=$W/state
mkdir "$W/s" && cd "$W/s" || exit 2
cat > daemon.pl <<'END'
my ($signal, $data) = @ARGV;
$SIG{$signal} = sub {};
if (my $child = fork) { sleep 1; kill $signal, $child; exit 0 }
sleep 9;
select undef, undef, undef, 0.1;
open DATA, "<", $data or do { warn "fatal: cannot open $data\n"; exit 3 };
sleep 5;
END
try() {
    echo "{ general: { stop_time: 30s }, hosts: { h: { processes: [{ path: perl, args: [/scenario/daemon.pl, $2, $3] }] } } }" > s.yaml
    "$T" run s.yaml --out "../$1" >&2
    echo $?
}
[ "$(try sound USR1 /dev/null)" = 0 ] && [ "$(try control WINCH /missing)" = 1 ] || exit 2
case $(try it USR1 /missing) in 0) echo "the dead daemon passes"; exit 1 ;; 1) exit 0 ;; *) exit 2 ;; esac
