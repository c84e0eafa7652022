# A second copy of a history left it undecided

**How it showed.** A client printed each operation, and also wrote it to a file that `logs` didn't list. With the file in `logs`, threads that took other turns there than in the output doubled the history after a kill.

**Cause.** The record of a line in a file lacked its text. Two copies were compared for a whole process.

**Fix.** Each such line is recorded. It is a copy if its writer has printed the same before that client's next line went to the file. A log is compared with the output for each `process` of the history by itself. If `cat` or `tail` prints a history, the file may be its source, and the run stays undecided.

**Test.** `readings::a_copy_of_a_history_does_no_harm_unless_it_is_the_only_timely_one` and `clients_may_take_other_turns_in_the_log_than_in_the_output`.

**Cost.** A record for each copied line; not measured. `StrayHistory` has two more fields.

**Found by:** an independent test of earlier fixes.
