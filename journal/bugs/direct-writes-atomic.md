# No power cut landed inside a synchronous write

**How it showed.** `torn_writes` never caught a store that overwrote pages with `O_DIRECT` or `O_DSYNC`.

**Cause.** The bytes reached the device within the call, and chaos didn't aim at its end.

**Fix.** They stay dirty until a thread of the host next runs, or an io_uring starts its next request. Chaos takes the return of such a call for that of a sync.

**Test.** `a_power_cut_tears_a_synchronous_write_only_until_it_has_returned` and `chaos_aims_power_cuts_at_synchronous_writes` in `disk_faults.rs`.

**Cost.** Under chaos the return of every write is counted, and seeds draw other faults than before.

**Found by** the review that began this round of fixes.
