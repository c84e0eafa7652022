# `collect` left a fork's beginning on too few machines

**Found by:** an independent test of the tools for operators.

**How it showed.** With two shelves on one machine, 4 of 8 collections left it on two machines of three, until the audit copied it again.

**Cause.** Its holders were counted by shelves, retired ones included.

**Fix.** They are counted by machines, and a retired shelf is none.

**Test.** `a_beginning_stays_on_three_machines_that_are_not_retired` in `crates/sweep/src/tests/batches.rs`.

**Cost.** None.
