# `bundle` took 2.5 GB for 53 kB of YAML aliases

**How it showed.** A stranger's run held such a scenario.

**Cause.** The parser's limits don't depend on the size of the text.

**Fix.** `bundle` and `trace history` have the allocator's limit that `trace scenario` had: 1 GiB and 128 times the trace.

**Test.** `confinement.rs`: `a_reader_holds_no_bomb_in_memory`.

**Cost.** Nothing.

**Found by** the review that began this round of fixes.
