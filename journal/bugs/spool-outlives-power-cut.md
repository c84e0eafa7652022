# A spooled report was taken for an old copy after a power cut

**How it showed.** A server spooled the stack of its failed assertion, lost power, logged the stack from its spool and exited with 1. The run passed. So it did if the spool was written from back to front.

**Cause.** [The control leaves alone the files that have frames of this run](spooled-report-passes.md). A new kernel forgot which those were, and a frame was sought only in a write and before it.

**Fix.** The list stays with the disk, and a frame is sought on both sides of a write.

**Test.** `endings::a_report_of_this_run_is_no_old_copy_after_a_power_cut`, and a case of `a_report_of_this_run_is_no_old_copy_for_having_been_in_a_file`.

**Cost.** A copy of a log that has a stack of this run [is undecided](packed-copy-blamed.md) after a power cut too.

**Found by** an attack on the fix before it.
