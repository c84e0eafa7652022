# A shelf's start waited for other programs' writes

**Found by** a fault test, on a machine that was busy with builds.

**How it showed.** `fetch_and_verify_wait_for_shelves_that_restart` failed. Both shelves were started again at once, and neither had begun to listen when `verify` gave up after 20 s.

**Cause.** A shelf that has copies syncs its whole file system before it listens, since a backup may have been restored. That also waits for all that others have written there. This is inferred from the logs, which end before `listening`.

**Fix.** It listens at once, and syncs meanwhile. Until then it syncs each copy that somebody opens, with its folders, and the audit gets no answer, so nothing counts that a power cut could take.

**Test.** That one, and `a_power_cut_of_every_shelf_loses_no_copy_that_was_confirmed` with its neighbours in `shelves/sweeps.rs`.
