# `oom_kill` ignored `oom_score_adj`

**How it showed.** A child that had offered itself to the OOM killer was spared, and its larger parent killed. So a design that sacrifices its workers was never tried. `oom_score` was always 0.

**Cause.** The setting was only remembered.

**Fix.** The fault and `oom_score` weigh a process as Linux's `oom_badness` does. If all of a service's processes are exempt, the fault still takes the largest, since the scenario has asked for a death.

**Test.** `the_oom_killer_prefers_a_small_process_that_offers_itself` in `fault_targets.rs`.

**Cost.** None.

**Found by:** a reading of the settings that were said to change nothing.
