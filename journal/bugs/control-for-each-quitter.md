# Each process that gave up had the same control again

**How it showed.** Since [last words no longer matter](disk-warning-excuses.md), one run of the tests of disk errors in `databases.rs`, 150 ms long, took over twelve minutes.

**Cause.** Processes gave up again and again, and each had a simulation with a sound disk, though most of those had the very same table.

**Fix.** The last control is kept, and used again for an equal table. No answer changes. Ends that are more than 10 s before the stop time, and not at one instant, still needed one each, [at first](control-for-each-instant.md).

**Test.** `endings::processes_that_give_up_for_one_fault_share_a_control`.

**Cost.** None.

**Found by:** not recorded.
