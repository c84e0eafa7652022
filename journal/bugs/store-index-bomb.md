# A store's archive could unpack to a trace index of any size

**How it showed.** `verify STORE` took 2 GB for a store of 1 MB. `report` took as much for a store that asked for ten million
seeds (K21).

**Cause.** The exception for a run's outputs, which are only streamed, covered every file of the archive.

**Fix.** All files outside `hosts/` share the archive's budget, where those that are compressed already count 32 times. Our writer
pads. A report lists at most 100,000 pending seeds, and counts all.

**Test.** `a_trace_unpacks_only_in_proportion_unless_we_padded_it` in `sweep/src/tests/hostile.rs`, and `confinement.rs`:
`a_reader_holds_no_bomb_in_memory`.

**Cost.** An older archive whose trace is nearly all padding is refused, and must be run again.

**Found by** the review that began this round of fixes.
