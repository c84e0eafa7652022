# An outsider's claim took a NAT's replies

**How it showed.** A public host added 192.168.1.2, and the host that had this address behind a NAT lost the network for good.

**Cause.** A NAT heeded claims from both its sides for any address.

**Fix.** An address belongs to one side, and only claimants there count. It is the side of the host that was given the address. Failing that, it is the inside if a host there has claimed the address or is in its subnet.

**Test.** `holders::a_claim_on_one_side_of_a_nat_takes_no_address_from_the_other` and `a_nat_keeps_to_the_inner_holder_of_a_virtual_address` in `crates/net`.

**Cost.** A NAT looks through the hosts when it asks for a virtual address.

**Found by** an independent test of [address resolution](../address-resolution.md), before its release.
