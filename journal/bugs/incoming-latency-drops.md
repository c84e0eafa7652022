# Added latency dropped incoming packets

**How it showed.** A `link` that added 1 s to what a host receives lost 40% of a gigabit stream, as `partition`.

**Cause.** Delayed packets counted against the 64 MiB that bound a hold.

**Fix.** They don't, since the link's rate bounds them. A packet that finds a hold full is dropped before the downlink, as `queue_full`.

**Test.** `latency_that_is_added_to_incoming_packets_drops_none` in `crates/net/tests/net/backlogs.rs`.

**Cost.** The host's memory holds the rate times the delay.

**Found by:** an independent test of the simulated kernel.
