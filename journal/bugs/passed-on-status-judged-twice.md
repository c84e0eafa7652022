# A status that a script passed on needed a second allowance

**How it showed.** A script exited with its server's 3, as `allow` let it. The run still failed, for the server. And where a script dropped the status, `stop_at_first_failure` let the run go on.

**Cause.** A server below a script is [judged by itself](wrapper-drops-status.md), under its own name, and only afterwards.

**Fix.** If the start ends with the same status, the script's names count for the server too. A failure that neither may be allowed ends the run.

**Test.** `entry_points::a_scripts_allowance_covers_only_the_status_that_it_passes_on`.

**Cost.** None.

**Found by:** an independent test of verdicts.
