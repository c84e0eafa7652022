# Some omitted limits still change a verdict

**How it showed.** A service wrote 80 MiB to `/dev/shm`, which has 64 in Docker, and the run passed.

**Found by:** the author of [the other guards](../container-guards.md), by going through the importer's omissions.

**Cause.** The importer only names these keys, and knows none of these defaults.

**Fix.** [Written sizes and `pids_limit`](mount-sizes-pass.md) are heeded. The rest was not tried: limits on processors, sysctls, DNS settings, seccomp profiles, claims' sizes and the default size of `/dev/shm`. Refusing them would refuse most charts.

**Test.** `tests/known_bugs/connectors/omitted-limits-pass`, which is expected to fail.

**Cost.** None.
