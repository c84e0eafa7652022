# Chaos that was written out as faults gave another run

**How it showed.** With half lines in a log, `trace scenario` gave `on_output` faults the wrong `nth`.

**Cause.** It counted lines that never got a newline, which the kernel's triggers don't see.

**Fix.** It now reads lines as checks do (`runner/src/checks/lines.rs`), and leaves those out. The kernel forgets such a line too, even a long one of
which it has seen a part.

**Test.** `chaos_is_written_out_exactly_though_it_leaves_half_lines`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
