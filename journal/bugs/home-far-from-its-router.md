# A host lay an ocean away from its own NAT

**How it showed.** Twelve hosts behind six routers took turns over four nodes. Some had 160 ms to their own router.

**Cause.** Each host had to name a node, and the two rotations drifted apart.

**Fix.** A host with no `network_node_id` is on the node of the nearest NAT that has one. One that is put elsewhere is named in a notice. It is not refused, since a carrier's NAT may be far away.

**Test.** `a_host_with_no_node_is_on_that_of_its_nat` in `crates/scenario/tests/scenario/defaults.rs`.

**Cost.** None in a run.

**Found by:** a trial as a new user.
