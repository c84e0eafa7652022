# A server's exit with 0 was taken for a launch

**How it showed.** A master that had served for 5 s exited with 0, and passed since one worker had its socket. A server that exited with 0 at its restart passed while a helper ran on, if the run ended within the `recovery_time`.

**Cause.** A fork inherited the place of the server at any time. And any start with a `ready` could be a launcher whose server was still to come.

**Fix.** The process that was started hands its place to a fork no later than a second after it has shown its `ready`. A service that has got ready in the foreground is given no such time for a server to come.

**Test.** `borrowed_excuses::a_server_that_has_long_been_ready_leaves_its_place_to_no_worker` and `a_server_that_has_run_in_the_foreground_is_no_launcher_at_its_next_start`.

**Cost.** A server that forks late needs a `ready` that comes no sooner. Two twins were closed later: [a listener](listener-stands-in-for-server.md) and [a worker](worker-stands-in-for-daemon.md).

**Found by** an independent test of verdicts.
