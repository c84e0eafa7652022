# A confirmed host's process lived on, and took the next host's turns

**How it showed.** A packed run now and then began again unpacked, because a host "does otherwise in a real process", and that was remembered for the scenario. Or its confirmation hung for good. The digest was never wrong.

**Cause.** Hosts are [confirmed](pack-far-pointer.md) one after another through one mailbox, and the last turn of each wakes its other processes to exit. A process that had slept for three beats, or 36 ms, is first asked about its ticks.
It then waited at a second place, which didn't look whether its host was over. So it went on as if it had the turn.

**Fix.** A process waits in one place only.

**Test.** `a_confirmed_hosts_sleeping_process_does_not_outlive_it` in `packing.rs`.

**Found by** the random scenarios of `schedules.rs`, on a crowded machine.
