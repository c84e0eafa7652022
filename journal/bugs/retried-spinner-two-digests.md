# A retried spinner had a digest for each number of workers

**How it showed.** A counted thread waited with a delay loop, and made a call soon after its flag was set. Its later calls differed by 1 ns between runs of one seed.

**Cause.** A thread pays for its work before its call. If a horizon falls within that time, it comes to the call a second time, which must change nothing. But it kept the slice of its retry, which is single-stepped, so the `syscall` instruction was charged again.

**Fix.** Postponing a call ends the retry.
I compared all else that the two ways do, and found one more difference, by reading: coming back counted as a step, which is a reason to retry parked threads, and paying at once didn't. A syscall hid that, since it counts too, but an emulated `rdtsc` didn't. Both ways now count a step.

**Test.** `horizons.rs` draws hosts of parked, retried and preempted threads, which soon make a syscall, read the clock or run `rdtsc`. Tickers make horizons fall every few microseconds. The older oracles had two hosts with long latencies, so hardly any horizon fell within a debt.

**Cost.** None. Digests of such runs change.

**Found by:** an independent test of the fixes to counting and parking.
