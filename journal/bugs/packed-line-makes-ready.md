# An old line that was mapped, or packed away before the restart, made a hung server ready

**How it showed.** A server's first start ran `gzip log`. Its second ran `zcat log.gz > log` and hung, and the run passed. So did one that printed its old log from a mapping.

**Cause.** [The masked run](picked-line-makes-ready.md) hid the line only from `read`, and only while its service was starting.

**Fix.** Mapping a log counts as reading all of it, and a masked run masks the file itself then. If anybody else reads the line, and its service gets ready later, there is a masked run in which
nobody can read it, so that no copy has it, in whatever form. That run can only put a pass in doubt (`runner/src/masked.rs`).

**Test.** `logs::an_old_line_that_is_mapped_or_was_packed_away_does_not_make_a_hung_server_pass`, `logs::a_wrapper_may_wait_for_its_servers_line_in_the_log`.

**Cost.** One more simulation of a run in which a line of readiness is read from a log and its service then restarts.

**Found by:** not recorded.
