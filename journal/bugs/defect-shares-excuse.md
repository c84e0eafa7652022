# A defect shared the excuse of one like it

**How it showed.** Under a `restart` policy three kinds of wrapper passed: one that ignored an assertion in eight starts, and failed for it in the ninth; one that ignored an assertion which a command in its background had also reported; and one whose command failed an assertion, succeeded when it was run again, and was then reported by another command that failed.

**Cause.** [Controls](client-excuses-server.md) were spared. Starts that failed alike shared an answer, only the last of a wrapper's like defects was tried, and a command that had succeeded since was taken for a loop that waits.

**Fix.** [No control excuses a defect any more](wrapper-goes-past-defect.md), so there is no excuse to share. That entry has the cost.

**Tests.** `endings::a_wrapper_is_not_excused_for_what_its_earlier_starts_ignored` and `a_wrapper_that_goes_past_a_defect_does_not_hide_it`.

**Found by:** not recorded.
