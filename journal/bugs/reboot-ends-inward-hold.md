# A reboot ended a hold of all that comes in

**How it showed.** A host heard its peers again as soon as it had rebooted, in the middle of a `hold` with `direction: in`.

**Cause.** That hold lived only in the time of interrupt moderation, which a power cut clears.

**Fix.** It is a rule like the other faults of traffic, from which that time is set again.

**Test.** The oracle in `crates/net/tests/net/aims.rs`, and `a_large_datagram_waits_for_every_hold_and_passes_no_firewall` in `tests/tests/network_aims.rs`.

**Cost.** Not measured.

**Found by:** an independent test of verdicts.
