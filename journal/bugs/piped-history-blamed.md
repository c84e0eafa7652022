# A correct store was called not linearizable if its clients' history went through a pipe

**How it showed.** With `client | tee history.log`, 26 of 2,000 hunted runs of a single register failed as not linearizable, and 566 as undecided. A late completion could hide a stale read too.

**Cause.** A line was stamped when it reached stdout or a log. Chaos stalled `tee`, so an invocation got a time after its effect.

**Fix.** The kernel records each line of a history that goes into a pipe, and who reads that pipe. If a reader prints such a line, or passes it on to one that does, that pipe's lines count in place of the copies,
with their own times and writers (`runner/src/checks/relays.rs`). [Other relays are still stamped late](late-history-blamed.md).

**Failed first.** Any text that a process had once read from a pipe was taken for a copy, so a driver that relays its worker and then reads for itself hid a lost write. A second tester found that. Copies are now counted,
as `consistency::a_relays_own_line_is_no_copy_though_it_has_relayed_the_same_text` shows. That tester also found that lines which a client logs twice by itself counted twice beside a `tee`'s; `operations_count_in_a_log_too` has that case.

**Test.** `consistency::a_line_that_a_slow_relay_prints_has_the_time_at_which_its_client_wrote_it`.

**Cost.** Two new events, and the start of each line in a pipe is looked at: about 1 s for each GB. Lines that a relay drops, as `grep -v` does, count all the same.

**Found by** an independent tester of clients.
