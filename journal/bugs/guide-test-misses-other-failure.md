# The test of the guide failed if the hunt met the guide's second problem

**How it showed.** `docs::your_own_system_loses_a_write_until_it_is_fixed` failed once. The last hunt had met Redis's refusal to start, and exited with 1, as the guide says.

**Cause.** The test was wrong. It meant to demand 1 just if a run had failed, but read that from the count of runs "found", which under `--like` has only those that failed in the same way.
Which failing seed the first hunt meets depends on timing, and only from some does the second meet that problem.

**Fix.** It also reads the line that tells of other failures. It still demands the exact status, and that no write is lost.

**Cost.** None.

**Found by** CI.
