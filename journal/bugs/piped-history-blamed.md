# A correct store was called not linearizable if its clients' history went through a pipe

**How it showed.** With `client | tee history.log`, 26 of 2,000 hunted runs of a single register failed as not linearizable, and 566 as undecided. A late completion could hide a stale read too.

**Cause.** A line was stamped when it reached stdout or a log. Chaos stalled `tee`, so an invocation got a time after its effect.

**Fix.** The kernel records each line of a history that goes into a pipe, and who reads that pipe. If `tee`, `cat` or `dd` prints such a line, or passes it on to one that does, that pipe's lines count in place of the copies,
with their own times and writers (`runner/src/checks/relays.rs`). [Other relays are still stamped late](late-history-blamed.md).

**Failed first.** Any reader of a pipe was taken for a relay. A driver that had read a client's lines then lost its own of the same text, which **hid a lost write.** Counting the copies didn't mend that, since a driver need not print
what it has read, and by text alone it looks like a slow relay. Two more testers found those. So only programs that make no operations are relays.

**Tests.** In `consistency.rs`: `a_line_that_a_slow_relay_prints_has_the_time_at_which_its_client_wrote_it`, `a_relays_own_line_is_no_copy_though_it_has_relayed_the_same_text` and `operations_count_in_a_log_too`.

**Cost.** Two new events, and the start of each line in a pipe is looked at: about 1 s for each GB.

**Found by** an independent tester of clients.
