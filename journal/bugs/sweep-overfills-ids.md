# A sweep kept starting more runs than had process ids

**Found by:** an independent test of hunts.

**How it showed.** A server that forks 100 workers passed with `--jobs 1` under a limit of 200 ids. By default its seeds were set aside.

**Cause.** A short burst of forks escapes the census, and a run that lacked ids was retried in the same crowd.

**Fix.** A run that lacks room is made again alone before any try is counted. If that helps, a third fewer runs are admitted from then on.

**Test.** `under_any_limit_on_ids_each_result_is_a_plain_runs` in `tests/tests/machines_trouble.rs`.

**Cost.** The number never rises again while that process works on the sweep. Not measured.
