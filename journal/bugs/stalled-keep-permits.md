# Stalled workers kept a machine's permits

On a busy machine, a healthy worker took no job while the first ones were stalled. This is K12.

**Cause.** A permit is a bound socket, which a stalled process keeps.

**Fix.** A permit counts only while its holder answers a datagram within 2 s.

**Test.** `a_permit_whose_holder_has_stalled_counts_for_nothing` in `crates/sweep`.

**Cost.** One thread in each worker. When stalled workers wake, the machine has more permits than it should, until some leave.

**Found by** the review that began this round of fixes.
