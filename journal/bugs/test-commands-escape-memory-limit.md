# A test command could use any memory

**How it showed.** A driver filled 100 MiB in a container of 32 MiB, and passed.

**Found by** an independent test of containers.

**Cause.** Only the service's own processes were counted.

**Fix.** The commands of `exec` orders count too, as those of `docker exec` do.

**Test.** `a_command_counts_against_its_containers_memory` in `tests/tests/test_commands.rs`.
