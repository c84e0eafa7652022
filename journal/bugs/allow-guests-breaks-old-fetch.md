# `fetch --allow-guests` failed for an expired run of 0.1.0

**How it showed.** It exited with 2, for an unexpected argument.

**Cause.** The stored binary is handed the whole command, and that option is newer.

**Fix.** The option is left out, since `--allow-build` implies it (`tidelock/src/sweeping/other_build.rs`).

**Test.** `a_later_version_fetches_with_the_build_that_was_kept_if_that_is_allowed` in `tests/tests/expiry.rs`.

**Cost.** None.

**Found by:** an independent test of the fixes to stores and fleets.
