# A coloured line escaped `must_not_print`

**How it showed.** A logger coloured `ERROR`, and `ERROR lost` matched nothing.

**Cause.** Only reports were read without colours.

**Fix.** Checks, `ready` and `on_output` try a line both ways.

**Test.** `a_pattern_matches_a_coloured_line` in `tests/tests/evidence.rs`.

**Cost.** A host with patterns searches its text for the escape character. Not measured.

**Found by:** an independent tester.
