# Runs passed though an omission had changed them

**How it showed.** Limits on memory, shared volumes, separate networks, NetworkPolicies, capabilities, `ulimits`, process 1, hooks and a limit on restarts were only printed as left out. A Service's address had no PTR record.

**Found by:** a reading of the manual's admissions.

**Cause.** Hosts had nothing like them.

**Fix.** Signals to process 1, capabilities, `ulimits`, hooks, `volumes_from`, the limit on restarts and the record are exact. The other four stop the run by name. [The design entry](../container-guards.md) has the options.

**Test.** `containers.rs`, `broken_imports.rs` for policies, and `pods.rs` for `preStop` and the record.

**Cost.** A record for each path that is used in a shared volume, and a sum over a limited container's processes at each allocation. Not measured.
