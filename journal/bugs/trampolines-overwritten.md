# A fixed mapping below a program took its trampolines away

**How it showed.** Its next call crashed. With `MAP_FIXED_NOREPLACE` it got `EEXIST`.

**Cause.** Trampolines were an ordinary mapping, and nothing noticed their loss.

**Fix.** Their place counts as free for a fixed mapping, and code that loses them goes over to the copy that needs none.

**Test.** `a_program_may_map_the_place_of_its_trampolines` in `processor.rs`.

**Cost.** One more look at the list of mappings in `mmap` and `munmap`.

**Found by** the review that began this round of fixes.
