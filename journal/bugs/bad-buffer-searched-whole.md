# A huge write from a bad address nearly hung the run

**How it showed.** `memory::extreme_arguments_and_damaged_programs_break_nothing` had not ended after 15 minutes. It takes ten seconds.

**Cause.** [Long writes are searched for reports](unheard-log-passes.md), piece by piece. A piece that couldn't be read was skipped like one that is no text, so 2 GiB took 65,536 faults.

**Fix.** The search ends at the first piece that can't be read, as the write does.

**Test.** That one, unchanged.

**Cost.** None.

**Found by:** not recorded.
