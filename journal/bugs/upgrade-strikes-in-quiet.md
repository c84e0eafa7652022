# An upgrade took hosts down in the quiet period

**How it showed.** A rollout that began before that period went on inside it.

**Cause.** Only its first step was held to the bound.

**Fix.** No step begins from then on, and the upgrade counts as unfinished.

**Test.** `an_upgrade_takes_no_host_down_in_the_quiet_period` in `tests/tests/evidence.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
