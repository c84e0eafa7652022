# Chaos that struck nothing still ended a poller's nap

**How it showed.** `trace scenario` of a chaotic run with a polling daemon gave a scenario with another digest, in ten seeds of ten. The two parted when chaos's first rule began, with no strike.

**Cause.** Any timer ends a nap, and chaos shares the supervisor's to begin its rules and to choose. Written out as faults, it has no such wake-ups.

**Fix.** The supervisor keeps apart when it has something to do, and disturbs the host only then.

**Test.** `chaos_that_chooses_no_strike_ends_no_nap` in `polling.rs`.

**Cost.** The digests of chaotic runs with pollers change.

**Found by:** not recorded.
