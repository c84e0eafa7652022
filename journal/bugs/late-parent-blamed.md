# A parent that shut down slowly was blamed for not naming the error

**How it showed.** PostgreSQL's postmaster exits up to 5 s after the child that has said `PANIC` and named the disk's error.

**Cause.** Only the last second was searched.

**Fix.** The fatal message of a descendant that gave up within 10 s counts, if it announces the end (`fatal`, `panic`, `exiting`) and the parent names no error of its own.
To accept any child's message was the first plan. But then a failed `touch` would excuse whatever its script did for 10 s, and `a_disk_error_excuses_no_end_that_comes_without_it` has such a case that must fail.

**Test.** `unlisted::a_parent_may_take_its_time_once_its_child_has_announced_the_end_and_named_the_error`.

**Cost.** Last words are recorded for each child that exits with a failure after an error of the disk. A parent that goes on after such a child, and soon exits of a defect with no word such as `error`, passes.

**Found by** an independent test of the fixes for verdicts.
