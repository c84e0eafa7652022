# A job near the limit had two digests

**How it showed.** A job alternated between calls and work, and did a little over 2³² units. In 4 of some 740 runs its host was not counted.

**Cause.** Only ticks that landed in the guest's own code bounded its unmetered work. Those are a sample: they can keep landing in the shim or in Linux while the guest works between them.

**Fix.** The timer runs on all the process's CPU time, and [every tick counts](../past-work.md) until the stretch is metered.

**Test.** `a_process_is_metered_though_all_its_ticks_land_in_its_calls` in `past_work.rs`.

**Cost.** A process that spends 20 ms in calls and moves no new data is now metered, which about doubles the cost of a poller's calls.

**Found by:** an independent test of execution.
