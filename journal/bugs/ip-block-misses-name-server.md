# An `ipBlock` for the name server admitted no lookup

**How it showed.** A policy that allowed 10.96.0.10/32 stopped the run at its first lookup.

**Found by:** an independent test of import.

**Cause.** To a policy, the name server had only a pod's address.

**Fix.** It also has the one in `resolv.conf`.

**Test.** `network_policies.rs`: `an_ip_block_may_name_the_name_server`.

**Cost.** None.
