# The commands in the script's JUnit file named a deleted store

**Found by:** an independent test of the connectors.

**How it showed.** A failed case's command in `results.xml` never worked.

**Cause.** It fetched from the script's temporary store.

**Fix.** Each case replays a bundle beside the file: `failure.bundle`, or one of its own. The store is kept if a command still needs it, as one for two digests does.

**Test.** `the_failure_is_bundled_and_each_case_replays_without_the_store` in `tests/tests/ci_script.rs`.

**Cost.** One more bundle for each further kind of failure.
