# Removing a reload moved the kills of the same hosts

**How it showed.** Two entries differed only in their `signal`.

**Cause.** [An entry's key](fault-draws-follow-neighbour.md) lacked that.

**Fix.** It has `signal`, `to`, `one_way` and `new_address`.

**Test.** `fault_draws::an_entry_for_other_hosts_or_another_signal_moves_no_strike`.

**Cost.** None.

**Found by:** an independent test of earlier fixes.
