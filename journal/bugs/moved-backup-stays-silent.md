# A backup that had moved in announced nothing

**How it showed.** The backup moved behind a NAT after the master had died, and added their address. The client stayed with the master for half a minute.

**Cause.** A host doesn't announce an address that it has never heard of, and only live holders tell a newcomer.

**Fix.** A host that has changed sides announces every address that it adds.

**Test.** `holders::a_newcomer_announces_an_address_that_it_has_not_heard_of` in `crates/net`.

**Cost.** Five multicasts for each address that such a host adds.

**Found by** an independent test of [address resolution](../address-resolution.md), before its release.
