# A sweep passed though its only driver never got to its end

**How it showed.** The driver's container exited with 0 while the driver ran, in every seed. The template had no last command.

**Found by** an independent test of containers.

**Cause.** A driver that is killed is owed by no run, since faults and `eventually_` kill drivers by design.

**Fix.** One that goes down with a container that never comes back must end in some run.

**Test.** `no_package_with_a_broken_part_passes` in `tests/tests/test_commands.rs`.
