# `diff` showed two equal lines as the difference

**How it showed.** If two runs differed only in the work at which a host was counted, `diff` and `replay` printed one line twice.

**Cause.** A record's line leaves out some of its fields.

**Fix.** If the two lines are equal, each gets all its record's fields.

**Test.** `diff_shows_a_field_that_lines_leave_out_if_only_that_differs` in `crates/trace/tests/run/reading.rs`.

**Cost.** Nothing.

**Found by** an independent test of execution.
