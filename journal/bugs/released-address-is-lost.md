# An address was lost when its second holder gave it up

**How it showed.** A second host held a virtual address for ten seconds, and then deleted it or lost its power. The first still had it, and could never be reached again.

**Cause.** Each host remembered one claimant for an address, and nothing ever checked that it still answered.

**Fix.** [The holder is found by packets](../address-resolution.md). One that stops answering is forgotten, and all claimants are asked.

**Test.** `routes::the_first_holder_of_a_virtual_address_is_found_again_when_the_second_goes`, and `claims::clients_follow_a_virtual_address_as_arp_lets_them` in `crates/net`.

**Cost.** As on Linux, clients may go on sending to the old holder for 38 s.

**Found by** an independent test of the network.
