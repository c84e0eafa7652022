# A partition that picked at a line was not written out

**How it showed.** `trace scenario` of a failed run passed, and `shrink` said that the run no longer failed.

**Cause.** Such a fault [keeps all its hosts](triggered-pick-never-changes.md) when it is drawn, so it seemed to have no other side.

**Fix.** A partition with a `pick` is written. Each pick finds its own other side.

**Test.** `fault_draws::a_partition_that_picks_at_a_line_is_written_out`.

**Cost.** None.

**Found by:** an independent test of hunts and tools.
