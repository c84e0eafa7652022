# A wrapper that execed after a defect hid it

**How it showed.** Under a `restart` policy, `server & sleep 2; exec client` passed though the server had failed an assertion. So did `server; exec test $? = 0`, and at first `server || exec report`.

**Cause.** A defect counted only if its wrapper failed for it, and a process that has become another program fails for reasons of its own. A control that compared the commands with and without the defect caught only the last form.

**Fix.** [A defect counts whatever its wrapper does](wrapper-goes-past-defect.md). That entry has the cost.

**Tests.** `endings::a_wrapper_that_goes_past_a_defect_does_not_hide_it` and `a_wrapper_does_not_shed_a_defect_by_becoming_the_program_that_reports_it`.

**Found by:** not recorded.
