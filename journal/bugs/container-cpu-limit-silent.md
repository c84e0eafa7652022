# A container's limit on CPU time never fired

**How it showed.** A job that overran its container's `ulimits: cpu` passed.

**Found by:** an independent test of the last fixes.

**Cause.** A container's limits are set with no call. So nothing [had the host counted](cpu-timers-are-silent.md), and the container's first process got no timer at all, even on a counted host.

**Fix.** A process that the supervisor starts takes its limit by the function that `prlimit64` uses, before its program is loaded.

**Test.** `a_containers_limit_kills_its_program_and_those_that_it_starts` in `cpu_timers.rs`.

**Cost.** Such a host is counted from the container's start.
