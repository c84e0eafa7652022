# A process that repeated its old line, and would have said the same anew, was taken to be ready

**How it showed.** A shell reads its old log. If that has its line of readiness it prints what it has read, and otherwise it prints the line itself. Then it hangs, and the run passed.
The ordinary form is an entry point that ends in `tail -f` of a log that `logs` doesn't list: its daemon hangs after a restart, and `tail` prints the old line.

**What was tried.** [Masked runs, and following who may have kept the line](checked-line-makes-ready.md). They caught it if the two branches differed in who reads or prints, or in how the start ends,
and they knew only listed logs. Masked or not, the shell makes the calls of `old=$(cat log); echo up > log`, with the same bytes, and we wanted that one to pass.

**Fix.** Neither passes. Once anybody has read a file to which the line was written, a later start that prints it is undecided ([reports.md](../reports.md)).

**Tests.** `logs::a_start_that_may_only_repeat_an_old_line_is_neither_passed_nor_blamed`, and `logs::an_old_line_counts_in_any_file_and_whoever_has_read_it_however_early`.

**Cost.** A wrapper that waits for its server by searching the log needs a port or a probe, if a fault restarts it.

**Found by:** not recorded. An independent tester found the form with `tail -f`.
