# One check of assertions hid the silence of another

**How it showed.** The servers' SDK was compiled out, and the run passed because the client's check was listed second.

**Cause.** Both checks had one name, and so one claim.

**Fix.** Each has a claim of its own.

**Test.** `each_check_of_assertions_needs_its_own_input` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
