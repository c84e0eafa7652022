# Metering lifted a debugger's watchpoints

**How it showed.** About once in a hundred, `reverse-continue` to a watchpoint ended with "the replay has left the path of the stored run".

**Cause.** A watched thread isn't metered when it leaves the kernel, but a tick that found it in its own code began metering all the same. That lifts the guards of watchpoints.
The store then went unseen until the next call, so the way to a position depended on real time. Thousands of single steps earn the ticks, and few ticks land in the guest, so it was rare.
Random pauses and snapshots were the first guess, and failed none of ten runs.

**Fix.** A tick gives way to the debugger too.

**Test.** `debug::a_watchpoint_stops_at_its_store_after_a_long_computation` shows the lifted guard every time. The rare error itself was seen twice, and that it had this cause is inferred.

**Found by** CI.
