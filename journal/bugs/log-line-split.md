# A line of a log that a failing process began was matched only as two halves

**How it showed.** `replica check: FAILED` was in the log, and `must_not_print` passed.

**Cause.** The half was ended when its writer failed, so that it wouldn't spoil the next start's first line.

**Fix.** It still is. If the file goes on at that offset, the whole line is recorded too, as `Event::Rejoined`. Checks see it, and it counts once with
its rest for faults and readiness.

**Test.** `a_line_that_a_failed_process_began_is_matched_whole_too`, `a_rejoined_line_sets_a_fault_off_once`.

**Cost.** The trace has a new event. Such a line of over 1 MiB stops the run with `LongLogLine`.

**Found by** the review that began this round of fixes.
