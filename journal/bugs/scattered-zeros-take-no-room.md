# Zeros that a scattered loop stored took no room

**How it showed.** Within 4 ms of a long loop over 20,000 scattered pages, a program stored zeros into the holes between them. That made 160 MiB on a disk of 120 MiB, and it passed.

**Cause.** Such a loop had [whole folios opened](zeros-stay-a-hole.md), and its stores there were found by their bytes. A store of zeros changes none.

**Fix.** No hole is ever opened, so each gets its block, or `SIGBUS`, at its own first store. That deletes the spare blocks of the disk, the search for stores, and the late stop with `DiskFull`.
The folios were there because a loop over more than 12,288 runs faulted at every store. Two changes replace them. The runs may take all the real mappings that the process leaves of 57,344, so some 28,600 fit.
Beyond that, one run in 61 becomes clean whenever there is no room, where all used to. So a loop that is a little too large faults at only a part of its stores.

**Not built.** To open only the folios that fit `disk_size` would still miss zeros that fit, and let a later write have their room. To charge whole folios would refuse programs that have room on Linux 6.1.

**Test.** `zeros_between_the_pages_of_a_scattered_loop_take_room` in `room.rs`.

**Cost.** On a busy machine, a quick build against the release before it: 10 million stores into 20,000 scattered pages took 0.8 s of CPU for 2.7, and into 30,000 pages 33 s for 3.0. Three million into 100,000 pages took 97 s for 5.2.
The guest `memory_scattered_among_many`, whose 45,000 mappings leave room for 6,100 of its 14,000 runs, took 46 s for 3.3. So a loop over more runs than fit is now exact, and slow.

**Found by:** the author of [the fix for other bytes](scattered-stores-pass-disk-size.md).
