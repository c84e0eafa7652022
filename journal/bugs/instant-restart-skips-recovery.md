# A start in the instant of the first readiness was never judged

**How it showed.** A server was restarted on its own ready line, hung for good, and passed.

**Cause.** Recoveries were picked by their times, and this one had the time of the first readiness.

**Fix.** They are picked by the order of the recorded states.

**Test.** `a_start_in_the_instant_of_the_first_readiness_must_recover_too` in `tests/tests/starts.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
