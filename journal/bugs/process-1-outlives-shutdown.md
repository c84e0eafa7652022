# Process 1 outlived its shutdown

**How it showed.** A command with no handler was still running after its `shutdown_time`. One that raised `SIGTERM` again in order to die of it, as Go does, exited with 2 and was blamed.

**Found by:** an independent test of import.

**Cause.** Process 1 threw both signals away, and no `SIGKILL` followed.

**Fix.** It dies of them at once, and the rest of the container is killed with no warning. A kill after the grace was passed over: the program sees the same, but a scenario would need another final state and a later `stop_time`. A graceful restart or an upgrade still takes its whole `grace`, as it does in Docker.

**Test.** `containers.rs`: `a_shutdown_ends_a_process_1_with_no_handler_and_kills_the_rest` and `a_process_1_dies_of_a_signal_that_it_raises_again`.

**Cost.** None.
