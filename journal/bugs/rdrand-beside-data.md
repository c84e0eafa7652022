# `rdrand` with a table after it was left unpatched

**How it showed.** Hand-written assembly with no symbol size gave a new digest in each run.

**Cause.** Only functions with a size or an unwind table were roots, and the table made the rest look like data.

**Fix.** Labels, and the targets of direct calls from known code, are roots too (`LinearSweep::of_routine`).

**Test.** `so_do_those_in_a_routine_that_has_data_after_it` in `processor.rs`.

**Cost.** One more pass over the code of a file that has a doubtful candidate.

**Found by** the review that began this round of fixes.
