# A router with no process ignored its `sysctls`

A host's first process wrote its `sysctls`. So a host that had `net.ipv4.ip_forward: 1` and no process dropped all that it should have forwarded, and one whose
process started late dropped it until then. Nothing said why.

Each boot now begins with the network's controls. `a_router_with_no_process_forwards_from_each_boot_on` in `tests/tests/routes.rs` has the case.

**Found by** an independent test of routes and shared bottlenecks.
