# A sweep's runs took the process ids of each other's checkers

**Found by:** an independent test of hunts.

**How it showed.** With 200 process ids, a checker of 60 parts couldn't fork beside other runs, and a sound seed was stored as failed.

**Cause.** Admission allows a checker 8 ids, and the shell's status was taken for a verdict.

**Fix.** On a machine with little room, the run is made again alone. A failure during which a fork was refused is no verdict. [The design](../machines-trouble.md) has the rest.

**Test.** `under_any_limit_on_ids_each_result_is_a_plain_runs` in `tests/tests/machines_trouble.rs`.

**Cost.** On such a machine, seeds that a checker fails are confirmed one at a time. Not measured.
