# The control that masks old frames excused new reports

**How it showed.** A server kept the stack of its failed assertion in a binary spool, logged it from there and exited with 1. It was restarted, and the run passed. So did one in Go that wrote its old log and a new panic at once,
and one whose assertion failed for `nodejs:80` in its settings.

**Cause.** [The control](own-report-copied-blamed.md) altered the frames in every file, also those that the run itself had just made. Only the first panic in a write was looked at. Any `js:` before a digit was taken for a frame.

**Fix.** A file is left alone once it has been written a frame that is not masked, even in pieces, unless that followed an error of the disk, or once it has had a writable shared mapping. Every panic in a write is looked at. A frame needs a whole extension.

**Tests.** `endings::a_report_of_this_run_is_no_old_copy_for_having_been_in_a_file` and `a_new_panic_is_found_behind_an_old_one_in_the_same_write`.

**Cost.** [A copy of a log that has a stack of this run is undecided again](packed-copy-blamed.md).

**Found by:** not recorded.
