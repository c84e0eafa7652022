# Shared code was swept only once

**How it showed.** A page of shared memory ran, and was then given a `rdrand` through a second mapping. One seed printed a new number in each run.

**Cause.** A page was swept again only after a store to its own address, and not even then if it was shared.

**Fix.** While a swept page shows a file or shared memory, every writable view of it in its process is read-only until the next store, and a new view undoes the sweep. After a call has written to the file, or another process has run, the bytes are compared. A private view then takes a trap. A shared one can't, so the run stops by name, as it does if the instruction is there from the start. Pages that a growing file brought into a mapping were never swept at all, and now are.

**Test.** `shared_code_is_translated_again_however_it_is_rewritten` in `processor.rs`, and the test after it.

**Cost.** Two faults and a sweep for each change of such a page, and a hash of each such page whenever the host comes back to its process. A stress program with 90,000 such changes and 10,000 pages took 21 s of CPU time. Not measured on a real runtime that maps its code twice.

**Since then.** Generated code is [translated](disguised-instruction.md), and no longer swept or stepped. The run no longer stops.

**Found by:** not recorded.
