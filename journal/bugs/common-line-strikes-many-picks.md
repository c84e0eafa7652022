# One pick struck several hosts that printed a line together

**How it showed.** With `pick: 1` and `on_hosts: db`, a line that all members printed could cost a quorum.

**Cause.** Each watched host began at another place among the picks.

**Fix.** All go through them in the same order.

**Test.** `fault_draws::hosts_that_print_a_line_together_strike_one_pick`.

**Cost.** The first line of each host strikes the same victim. Hosts that have printed it a different number of times still pick apart.

**Found by:** an independent test of hunts and tools.
