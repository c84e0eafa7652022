# A screen's failure was lost if its exact run gave no result

**How it showed.** A screen failed, and the checker of its exact run couldn't be started. The second try, which runs no code in place, passed. The sweep said `1 screened`, and exited with 0.
Also, JUnit had one case for a signature, so a known failure's `skipped` could stand for an unconfirmed one.

**Cause.** A screen was compared only with the exact run that followed it at once.

**Fix.** If that run gives no result, the screen's failures go into the ledger, but for a checker's. They are unconfirmed until an exact result has them, and stop the screening once a result lacks them.
In JUnit they have cases of their own. [A later fix](screens-failure-lost-to-a-kill.md) records them before the exact run.

**Tests.** `a_screens_failure_outlasts_an_exact_run_that_gives_no_result` and `a_failure_that_only_a_screen_has_is_listed_and_is_no_pass` in `screen.rs`.

**Found by** an independent test of screening.
