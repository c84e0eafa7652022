# Removing an entry that slowed links moved the losses of another

**How it showed.** Two `link` entries had the same `every` and `hosts`.

**Cause.** [An entry's key](fault-draws-follow-neighbour.md) lacked which of a link's values it sets.

**Fix.** It has their names.

**Test.** `fault_draws::an_entry_that_slows_links_moves_no_losses`.

**Cost.** A seed draws other times for its `link` faults.

**Found by:** an independent test of hunts and tools.
