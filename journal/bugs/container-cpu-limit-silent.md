# Open: a container's limit on CPU time doesn't have its host counted

**How it shows.** A job that overruns its container's `ulimits: cpu` passes, unless its host is counted.

**Found by:** an independent test of the last fixes.

**Cause.** A host is counted once a process [sets a near limit](cpu-timers-are-silent.md) by a call. A container's limits are set with no call.

**What was tried.** No code. The same rule should apply where a container's process is made. `execution: counted` avoids it.

**Script.** `tests/known_bugs/verdicts/container-cpu-limit-silent`.
