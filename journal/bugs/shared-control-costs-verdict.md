# A failing run lost its verdict to a control that it shared

**How it showed.** Three processes gave up on a full disk, and the second would have failed anyway. With a sound disk the third would have begun a job too long for `cpu_budget`, after the second's 10 s. The run ended with 4, and not with 1.

**Cause.** [The second's control went on for the third](shared-control-too-long.md), whose answer was not needed.

**Fix.** If a control that lasts for others too gives no result, each process gets its own from then on. A process looks only at its own 10 s, so a faster machine has the same answer.

**Test.** `endings::a_shared_control_that_is_too_much_gives_way_to_a_shorter_one`.

**Cost.** Such a run spends `cpu_budget` once in vain.

**Found by:** not recorded.
