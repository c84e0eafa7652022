# A report after a line that only looks wide was not heard

**How it showed.** A program wrote `a\0b\0\nAssertionError: two leaders\n` to stderr, and the run passed. It failed before wide text was decoded.

**Cause.** Two ASCII characters with a NUL after each make a line UTF-16. The narrow newline then seems not to end it, so the report is decoded as part of that line.

**Fix.** A narrow run that ends a wide line keeps its first byte, unless that completes a wide ASCII character.

**Test.** `a_line_that_only_looks_wide_takes_nothing_from_the_next` in `protocol/tests/text.rs`.

**Found by** taking the filter for wide text out of the kernel's property `any_cutting_of_the_writes_gives_the_same_reports`. That filter is still there, so the property doesn't cover such texts.
