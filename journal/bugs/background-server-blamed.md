# A server that went into the background was said to have exited

**How it showed.** `nginx` or `redis-server --daemonize yes` with `expected_final_state: running` failed as "exited with 0". Under `restart: always` it was killed and started again without end.

**Cause.** The supervisor followed the daemon, but the verdict held the launcher to the expected state.

**Fix.** The start's [main process](../ends-by-facts.md#a-server-in-the-background) is held to that state in the launcher's place.

**Test.** `descendants::a_server_may_go_into_the_background`, and `a_helper_that_runs_on_does_not_stand_in_for_a_server_that_has_exited` for the other side.

**Cost.** None.

**Found by** a review of the manual.
