# A shared control went on for too long, and cost the run its result

**How it showed.** Three processes gave up on a full disk. With a sound one, the second would have begun a job too long for `cpu_budget`, long after its own 10 s. A run that had passed ended with 4, and so did one that had rightly failed.

**Cause.** [The shared control](control-for-each-instant.md) lasted for the last process that gave up: even for one whose end needs no control, as under a `restart` policy, and however far off that was.

**Fix.** It lasts only for ends that are in doubt, so a run that passes simulates no further than with a control for each. Of those it covers the ones up to twice as long after the fault, plus 10 s.

**Tests.** `a_shared_control_does_not_go_on_for_ends_that_are_in_no_doubt_or_far_off` and `a_control_that_a_close_neighbour_shares_shows_no_more_than_ten_seconds_either` in `endings.rs`.

**Cost.** One more control each time that the time since the fault doubles. One that is too much for `cpu_budget` [gives way to a shorter one](shared-control-costs-verdict.md).

**Found by:** not recorded.
