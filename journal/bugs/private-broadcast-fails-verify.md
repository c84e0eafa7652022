# `verify` guessed which packets were broadcasts

**How it showed.** A broadcast to 192.168.1.7/29 failed `verify`, because an unrelated host behind a NAT had that address. Packets for a virtual address could share a crossing of the uplink unnoticed.

**Cause.** `verify` took every address that no host owns for a group. The world can't know where a subnet ends that programs have added.

**Fix.** The sender records `Event::Broadcast` with the number of copies. Only those, and a multicast's, may share a crossing, and they must still be alike and for different hosts. Formats up to 11 are checked as in 0.11.0.

**Test.** The forged traces of `promises.rs` in `crates/trace`.

**Cost.** One record for each broadcast that has two copies or more.

**Found by** an independent test of [address resolution](../address-resolution.md), before its release.
