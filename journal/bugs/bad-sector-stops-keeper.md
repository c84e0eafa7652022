# One bad sector kept a keeper out for ever

**How it showed.** It stayed at "opening its journal", though the others had every fact. The same sector full of zeros was mended at once.

**Cause.** A journal gave `EIO` as an outage, and only damage was salvaged.

**Fix.** An error of the medium that repeats is damage (`ledger/src/reading.rs`), and a salvage steps over it. Keepers' inputs and shelves' copies are read by the same function.

**Test.** `a_keeper_steps_over_a_bad_sector_in_its_journal` in `tests/tests/keepers/disks.rs`.

**Cost.** None.

**Found by:** an independent test of the operator's tools.
