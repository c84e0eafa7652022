# A machine that was sick in an unknown way set healthy seeds aside for good

**How it showed.** The only worker had its checkers killed, whatever the seed. Its seeds had no result until `--retry`, long after it was mended.

**Cause.** A failure was the machine's only if its error said so.

**Fix.** After a failure, the worker makes a control run, as it does after deaths. If that fails too, the machine is to blame. While no run has had a
result there is no control, and nothing can tell the two apart. Seeds that were set aside on such failures alone are tried again by the next `sweep`.

**Tests.** `a_machine_that_is_sick_in_an_unknown_way_sets_no_seed_aside_for_good` in `tests/tests/workers.rs`, and
`seeds_that_failed_before_any_had_a_result_are_tried_again` in `tests/tests/stores.rs`.

**Cost.** One more run for each failed attempt, and a new field in its record. A sweep in which no seed can be run tries all again when it is resumed.

**Found by:** not recorded.
