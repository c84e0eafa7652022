# Added and dropped capabilities were combined wrongly

**How it showed.** A service with `ALL` in both lists had none. A pod that both added and dropped one kept it.

**Found by:** an independent test of import.

**Cause.** One rule stood for two runtimes.

**Fix.** Each has its own, as read in their sources: adding wins in Docker, and dropping in containerd.

**Test.** `containers.rs`: `a_container_has_only_its_capabilities_and_limits`.

**Cost.** None.
