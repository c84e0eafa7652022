# A claim to an address crossed a partition

**How it showed.** A backup that was cut off added the virtual address. Clients on the other side sent it their packets, and lost their healthy master for as long as the partition lasted.

**Cause.** The claim was a notice, which no fault touches, and the latest claim decided where packets went.

**Fix.** [The holder is found by packets](../address-resolution.md), which meet every fault. The notice only says whom to ask.

**Test.** `routes::each_side_of_a_partition_has_its_own_holder_of_a_virtual_address`, and `claims::clients_follow_a_virtual_address_as_arp_lets_them` in `crates/net`.

**Cost.** The first packet for an added address waits one round trip, and the trace has the questions and answers.

**Found by** an independent test of the network.
