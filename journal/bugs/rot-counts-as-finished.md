# A rotten trace counted as finished until something read it

**How it showed.** A few bytes of a trace changed. `results` and a resumed sweep called the seed passed, though `fetch` couldn't give it.

**Cause.** Those commands listed traces and read none, since reading all of a large store takes hours.

**Fix.** In a folder or a bucket they read the traces up to a budget, record what is rotten, and say how many are left unread (`store/src/scrub.rs`). The user's next command goes on from there.
The place is one id in the user's state. A time for each copy was weighed, but copies are read in rotation, so the id and the start of the last pass say as much. A budget of time would have let the machine's load decide what is found.

A byte can still rot after it was read, and a large store needs several commands for one pass. No design closes that window. A fleet has two copies and its own audit, so its commands still read nothing.

**Test.** `rot_that_nothing_has_read_yet_is_found_by_any_command_that_calls_seeds_finished` in `stores.rs`, and `of_a_large_store_each_command_reads_the_next_share` in `buckets.rs`.

**Cost.** Each such command reads up to 1 GiB of a folder, or 128 MiB and 1,024 blobs of a bucket. `results` and `report` may write to the ledger.

**Found by:** a review of the known limits.
