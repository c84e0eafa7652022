# Operations that a logger had quoted were passed over

**How it showed.** A wrong read passed beside another client's plain lines.

**Cause.** An operation was known by the bytes `"f"`, which a logger escapes.

**Fix.** Escaped quotes count, so such a line leaves the check undecided.

**Test.** `an_operation_that_a_logger_has_quoted_is_not_passed_over` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
