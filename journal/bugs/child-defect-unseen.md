# A child's crash passed if its runtime turned it into an exit

**How it showed.** A Go worker's nil pointer passed while its parent carried on, though the same in C failed the run. So did an assertion under a `restart` policy if a wrapper changed the status, and a double free after a disk error if a handler printed more. A program's own `write(): No space left on device` was blamed as a defect.

**Cause.** Only orphans and listed processes were judged by their reasons, and glibc's reports were known by their shape and by being last.

**Fix.** Every descendant that fails is judged for the reasons that stand for a crash. A wrapper that fails within 1 s of its child has its reason. glibc's messages are listed, and found anywhere.

**Test.** `services::a_child_whose_runtime_turns_its_crash_into_an_exit_fails_the_run`, `services::a_wrapper_has_the_reason_of_the_child_that_made_it_fail`, `disk_faults::glibcs_report_is_told_from_a_programs_own_wherever_it_stands`.

**Cost.** One more pass over the trace of a host on which a child has printed and failed.

**Found by:** not recorded.
