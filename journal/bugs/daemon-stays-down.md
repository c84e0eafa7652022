# A daemon that gave up was never started again

**How it showed.** After a disk error, a daemon that exited with 0, or before its launcher had, stayed down, and the run could pass.

**Cause.** Only a leader with an unexpected status counted as giving up.

**Fix.** The last daemon of a service gives up with any status. If a descendant ends after an error while the launcher runs, and the launcher then leaves nothing behind, the service gives up too, provided that it is known to be a daemon: by `setsid`, a second fork, a sign of readiness that it still owes, or an earlier start. [A plain background job](plain-daemon-stays-down.md) came later.

**Test.** `services::a_daemon_that_gives_up_is_started_again_and_a_step_is_not`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
