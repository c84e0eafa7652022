# Removing one fault moved another's strikes

**How it showed.** Of two `kill`s with the same `every` for different hosts, the second took over the times of the first when that was removed.

**Cause.** An entry's random streams were keyed by its kind and times, and then by its place among entries alike.

**Fix.** The key also has what the fault is aimed at, and what sets it off. Only entries that differ in nothing but length and strength still go by their order.

**Test.** `fault_draws::an_entry_for_other_hosts_moves_no_strike`.

**Cost.** A seed draws other times for its listed faults than it did.

**Found by:** an independent test of verdicts.
