# A pod in `CrashLoopBackOff` passed

**How it showed.** A Deployment's server put itself in the background, so its container exited with 0 at each start. It ran for under a millisecond in all, and the run passed.

**Cause.** With no probe a start counts as readiness, and `restart: always` may be waiting for its next try when the run ends.

**Fix.** A container that backs off fails if it is waiting at the end, and the last two starts that no fault ended both exited by themselves. `may_exit: true` accepts that.

**What was rejected.** To fail every second exit would blame a server that exits twice under a partition, and then stays up.

**Test.** `kubelet::a_container_that_keeps_exiting_with_0_is_not_running`.

**Cost.** A Deployment that does one round of work at each start needs `may_exit: true`.

**Found by** an independent test of the imports.
