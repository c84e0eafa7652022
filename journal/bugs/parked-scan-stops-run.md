# A long cycle was no longer parked once its host was counted

**How it showed.** A thread that scanned 1,024 mailboxes beside a ticker stopped the run with `UnfinishedComputation`.

**Cause.** 64 parkings had its host counted. The counted probe proved only cycles of under 4,096 instructions and 128 places, and was tried only when a small table saw a state again.

**Fix.** The probe takes 16,384 instructions and as many places, which it finds by a hash table. Brent's algorithm over the ends of slices notices long loops. Probing every long stretch would have slowed true computations.

**Test.** `a_long_cycle_is_still_parked_once_parkings_have_its_host_counted` in `past_work.rs`.

**Cost.** A probe that fails takes up to four times the steps. Not measured.

**Found by:** an independent test of the fixes to counting and parking.
