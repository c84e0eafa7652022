# A loop that printed to `/dev/stdout` held the clock back

**How it showed.** A loop worked for 1 ms a round until a deadline 1 s away, and logged each round to a descriptor that it had opened on `/dev/stdout`. After 90 s the run had got to 0.18 s. With descriptor 1, such a loop is counted after 3 s.

**Cause.** Printing doesn't end a stretch of work, but only descriptors 1 and 2 were taken for it.

**Fix.** So is any descriptor of a process's recorded output.

**Test.** `so_is_one_that_prints_by_another_descriptor` in `tests/tests/past_work.rs`.

**Cost.** One look-up of the descriptor for each `write` of new data.

**Found by** an independent test of execution, by reading.
