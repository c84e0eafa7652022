# A dead keeper stopped reads from full ones

**Found by:** the author of the keepers.

**How it showed.** C was dead, and the disk of A, or those of A and B, filled up. No result could be read until C returned.

**Cause.** [A read with no cluster](full-keepers-block-reads.md) needed every journal, since two old disks may agree.

**Fix.** A journal that has served since it was opened is no old disk. It had every confirmed fact then, and has only grown. So a majority of such journals includes one that confirmed any later fact, and if they are equal they are read (`fleet/src/keeper/read_only.rs`). Their clocks must have kept step, as for a round. They merge while they wait, into their reserves. A keeper that restarts [still waits](keeper-waits-for-dead.md), and so do writes once there is room. A keeper that still votes [leaves if it holds up those reads](voter-holds-up-full-reads.md).

**Test.** `full_keepers_that_have_kept_running_are_read_without_a_dead_one` in `tests/tests/keepers/disks.rs`.

**Cost.** Each such read waits a second for a keeper that neither answers nor refuses.
