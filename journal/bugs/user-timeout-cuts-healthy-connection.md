# TCP_USER_TIMEOUT ended connections that had lost nothing

**How it showed.** With 500 ms on a path of 300 ms each way, `connect` and the first request gave `ETIMEDOUT`.

**Cause.** The time counted from the first transmission, and could end before any timer had fired.

**Fix.** For data it counts from the first RTO, and for a closed window from the first probe. A `connect` lasts until its first RTO at least, and a listener's handshakes ignore the option.
On Linux 6.18, 300 ms ended a `connect` after 1.04 s, and 1,000 ms ended unanswered data after 1.46 s and a closed window after 1.28 s.

**Test.** `crates/net/tests/net/scripts/giving_up.rs`. `unacknowledged_data_times_out` had the wrong time, and now has Linux's, as exactly.

**Cost.** Not measured.

**Found by:** an independent test of the simulated kernel.
