# Some omitted limits still change a verdict

**How it showed.** A service wrote 80 MiB to `/dev/shm`, which has 64 in Docker, and the run passed.

**Found by:** the author of [the other guards](../container-guards.md), by going through the importer's omissions.

**Cause.** The importer only names these keys, and knows none of these defaults.

**Fix.** [Written sizes and `pids_limit`](mount-sizes-pass.md) are heeded, and show in a tmpfs's `statfs` and in `pids.max`. `/dev/shm` has its default size, stores into mappings count, and `dnsConfig.options` are written. The rest was not tried: limits on processors, sysctls, other DNS settings, seccomp profiles and claims' sizes. Refusing them would refuse most charts.

**Test.** `containers.rs`: `shared_memory_has_64_mebibytes_by_default` and the two after it. `tests/known_bugs/connectors/omitted-limits-pass` is expected to fail.

**Cost.** Not measured.
