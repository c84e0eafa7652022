# A relay that made a new key after a crash had the run begin again

**How it showed.** A forked, chaotic seed of 24 Tors began again twice, because two relays "computed for so long" after their restarts. All relays were then metered from 155 s on, in that seed and in the next ones.
That seed took 56 core-s from its snapshot, and translated 2.7 million blocks.

**Found by** the benchmark's sweep of Tor through a fleet.

**Cause.** A relay makes a key at each start, and one seed restarted its nine relays 46 times. About one key in fifty takes so much real time that it may be near the limit. At a host's start [a copy measures it](../work-limit.md#measuring-a-host-alone). Later the host has had too many packets for that, or was restored from a snapshot.

**Fix.** In a run of 100 hosts or more, a host that has had a stretch of 100 ms meters its services for three simulated seconds after each restart (`kernel/src/run/restarts.rs`). The count is then exact, and no guest can tell.
A smaller run still begins again, which costs it little, and spares three JVMs the metering.

**Test.** `measuring.rs`: `a_restart_among_many_hosts_is_metered_throughout_after_a_long_start`.

**Cost.** Such a restart translates about 60,000 blocks, even in a seed that would not have begun again, and even if the program is no relay. We estimate twice the CPU for it.
A hint for the host's kind, given when the first run begins again, would spare those who never need it. That was not built.
