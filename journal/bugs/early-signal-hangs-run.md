# A signal just after a run's start could leave it asleep

**How it showed.** SIGTERM for the process group, 10 to 30 ms after the start, hung about one run in a hundred.

**Cause.** The signal both interrupted the run and killed its first guest. The abort rang the worker's doorbell once, and the worker took that for its forker's greeting. Since the run was interrupted, it then went straight to the last turns, past its usual look for an abort, and waited for a dead guest.

**Fix.** The worker looks for an abort after that wait, as it does after every other.

**Test.** `a_signal_that_also_ends_the_first_guest_ends_the_run` in `interrupts.rs`, whose stand-in for the shim puts the events in that order.

**Cost.** None.

**Found by:** an independent test of the network.
