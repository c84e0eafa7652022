# `/proc/net/snmp6` lacked most of its keys

**How it showed.** .NET's `IPGlobalProperties` threw.

**Cause.** It listed only what we count.

**Fix.** It has Linux's keys, with zero for what can't happen here. So have `IpExt` and `UdpLite`.

**Test.** `tests/programs/counters.py`, against Linux.

**Cost.** None.

**Found by** a trial of real set-ups before this fix was planned.
