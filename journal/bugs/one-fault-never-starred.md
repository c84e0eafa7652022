# `explain` took one fault for two

**How it showed.** An `upgrade`, or a `wipe` with `new_address`, got no star though it was the only fault.

**Cause.** Each leaves two records, and only a record that was alone in its instant could be starred.

**Fix.** Records of one kind, host and instant are one step, unless the scenario lists several faults for that time.

**Test.** `explain_strikes::one_fault_with_two_records_is_starred`.

**Cost.** None.

**Found by:** an independent test of the tools.
