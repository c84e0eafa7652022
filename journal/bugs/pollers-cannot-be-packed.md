# A world of pollers that fits only packed had no result

**How it showed.** Each of 300 hosts has a daemon that polls. Packed, the run takes under 150 MiB. Its [control](slowed-job-passes.md) took over 300 MiB, so with a `memory_budget` between the two it ended with exit status 4.

**Cause.** A metered host is counted, and a pack couldn't count.

**Fix.** Metered hosts are packed with each other. All programs of such a host are counted, so their pack runs every guest from one counted code cache. Homes don't overlap, and the count never depends on what the cache holds.
A large cache is flushed when a program starts, since most of it is the neighbours' start-up. The control is confirmed like any packed run, one host after another, so `--pack` decides nothing.

**Not chosen.** Giving the run's own verdict when the control doesn't fit. The machine [would then decide the answer](stalled-control-two-digests.md), and naps could hide a failure again.
Running each host of the control alone, as a confirmation does: that needs the control's packets, and only a whole control has those.

**Test.** `a_world_of_pollers_that_fits_only_packed_has_a_result` and `metered_hosts_are_packed_with_each_other` in `polling.rs`.

**Cost.** Under `--pack`, metered hosts now run twice, like all packed ones. The control's pack is somewhat larger than the run's: 89 MiB against 63 MiB here, and 138 MiB against 112 MiB for 60 pollers in Perl.

**Found by:** not recorded.
