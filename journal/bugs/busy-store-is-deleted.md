# A store was deleted during its submitter's first run

**Found by** an independent test of the fleet.

**How it showed.** `fleet delete` without `--cancel`, or a short retention, took it.

**Cause.** No order stood until that run was over.

**Fix.** A submitter first places an order that asks for nothing, and withdraws it after the real one. That also covers the run with which a new machine resumes a sweep.

**Test.** `a_store_is_held_while_its_submitter_makes_the_first_run` in `deletion/commands.rs`.

**Cost.** Two more commits for each command. If it fails or is killed before its order, the hold stands for 10 s.
