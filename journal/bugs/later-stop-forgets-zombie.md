# A later fault excused a server that had long been dead

**How it showed.** A server that was started as `server & exec tail -f /dev/null` exited with 3, and that failed the run. With any restart, kill, crash, upgrade or shutdown 97 s later, the run passed.

**Cause.** A failed child was judged only if its parent exited by itself, or at the end of the run.

**Fix.** However a parent ends, a child is judged that has listened or printed the sign of readiness, and that the parent has been free to wait for for over a second. Judging every such child was tried. It blames a parent that collects its jobs' statuses late and is killed before that, as an older test showed. A worker that listens on nothing has [a rule of its own](stop-excuses-silent-zombie.md).

**Test.** `no_later_stop_excuses_a_child_that_nobody_has_waited_for` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of services' life cycle.
