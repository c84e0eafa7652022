# A fault with `on_output` left a launcher's run without a result

**How it showed.** A launcher's daemon gives up on a full disk, and the scenario has a fault that a line sets off. The kernel panicked in the [control](late-quitter-stays-down.md), with exit status 4.
Chaos that is written out has such faults, so `trace scenario` gave a scenario that could not run, in three seeds of 21.

**Cause.** The control has no faults, but still watched for their lines.

**Fix.** It drops those watches too.

**Test.** `endings::a_launchers_control_has_no_fault_that_a_line_sets_off`.

**Cost.** None.

**Found by:** not recorded.
