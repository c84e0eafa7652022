# A daemon's job was taken for a wait

**How it showed.** A daemon did a job of 20,000 parts, and polled between them without reading the clock. It [napped](busy-poller-freezes.md), needed half an hour of simulated time in place of half a second,
and was blamed for the deadlines that it missed.

**Cause.** Its rounds are those of an interpreted relay that waits: the same calls, registers and frames, and memory that changes. Telling them apart is asking whether the loop will end,
so no rule that only watches can do it.

**Fix.** A loop that has lasted 64 s gets a trial of 32,768 rounds, 1 ms apart. A loop that ends with no input was a job, and its thread may from then on make twice as many rounds before it naps.
The first such job takes under 90 s, and the next half a second. The trace says when a thread naps with no proof, and whether its loop turned out to be a job. A failure that
those naps may have caused "could not be decided", and names `execution: counted` (`runner/src/naps.rs`).

**Not chosen.** A trial at once, and at the ordinary price: 20,000 rounds of 3 ms would hold the clock for a minute, and the relay of `polling.rs` must get through 40 s in 16,000 calls.
A second run with no naps, to check a failure: whatever bounds its rounds, a longer job is still blamed.

**Test.** `a_daemons_first_job_is_put_to_a_trial_and_its_next_is_not_slowed` and `nobody_is_blamed_for_what_naps_may_have_made_late` in `polling.rs`.

**Cost.** A wait of over 64 s takes some 30,000 more rounds, once. A poller that does something every so many rounds is a job, and naps no more. While an interpreted daemon
polls without sleeping, a true failure is undecided too, unless it is a crash or an inconsistent history.
