# A written-out scenario changed the run by being there

**How it showed.** `trace scenario run41 > run41.yaml` in the scenario's folder gave another digest, since Python lists its script's folder.

**Cause.** The text had no mark by which it is hidden, as reports and captures are.

**Fix.** Each scenario that `trace scenario`, `shrink` or `explain` writes begins with such a comment.

**Test.** `a_written_scenario_gives_the_same_digest_beside_the_original` in `tests/tests/reused_runs.rs`.

**Cost.** None.

**Found by:** an independent test of the tools.
