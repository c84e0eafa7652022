# Each sync of a mapped file compared all of it

**How it showed.** With a `crash` anywhere in the scenario, 4,000 commits of LMDB with `MDB_WRITEMAP` took 31 s instead of 0.3 s. A few times as many used up `cpu_budget`, and left the run with no result.

**Cause.** Stores were found by comparing the whole file with the device's copy, although the first store into each clean page is seen.

**Fix.** That first store notes its pages in the file, and only noted pages are compared. A page is forgotten once a sync has made it clean in every process and it has been compared.

**Test.** `slow_syncs::a_sync_of_a_whole_mapping_compares_only_what_was_stored_into`.

**Cost.** Two more sets of pages for each mapped file. Not measured.

**Found by:** an independent test of the kernel.
