# More hosts than any run can have were not refused as bad input

**How it showed.** With 130,000 to a million hosts, a run took gigabytes, and then exited with 4 and advised more memory, or was killed.

**Cause.** The scenario's limit was a million. The true one, of doorbells, was checked only by the engine.

**Fix.** The scenario's limit is derived from the doorbells: 129,000 hosts, which leaves room for 500 workers.

**Test.** `mistakes::mistakes_in_the_whole`, in the crate `scenario`. `a_reader_takes_little_memory_whatever_the_run_names` had 900,000 hosts and 3,000 checks, and now has as many pairs within the limit.

**Cost.** None.

**Found by** an independent test of sizes.
