# A fault's `SIGSTOP` left `su` stopped for good

**How it showed.** A job under `su` or `runuser` never ended in some seeds, and a shell with job control exited with 147.

**Cause.** [An earlier fix](sigstop-misses-wrapped-server.md) sent the signal to the whole service. A parent heard of its child's stop, and acted on it after the `SIGCONT`.

**Fix.** Only the leaders get the signal. The rest are paused, which no parent hears of.

**Test.** `no_parent_hears_of_its_childs_stop_by_a_fault` in `tests/tests/entry_points.rs`.

**Cost.** Not measured.

**Found by:** an independent test of the fixes to services' life cycle.
