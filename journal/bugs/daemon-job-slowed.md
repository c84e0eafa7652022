# A daemon's job was taken for a wait

**How it showed.** A daemon did a job of 20,000 parts, and polled between them without reading the clock. It [napped](busy-poller-freezes.md), needed half an hour of simulated time in place of half a second,
and was blamed for the deadlines that it missed.

**Cause.** Its rounds are those of an interpreted relay that waits: the same calls, registers and frames, and memory that changes. Telling them apart is asking whether the loop will end,
so no rule that only watches can do it.

**Fixed in part.** The job is still some 500 times too slow; what has changed is who is blamed. A loop that has lasted 64 s gets a trial of 32,768 rounds, 10 ms apart, so such a job takes four minutes. The trace says when a thread naps with no proof. If the run then fails, a control
of the same seed leaves the naps out of the last two such loops (`runner/src/naps.rs`). A failure that the control lacks "could not be decided", and names `execution: counted`.
[A longer job is still blamed](long-job-blamed.md), and [a run that ends before the job does can pass](slowed-job-passes.md).

**Not chosen.** A trial at once, and at the ordinary price: 20,000 rounds of 3 ms would hold the clock for a minute, and the relay of `polling.rs` must get through 40 s in 16,000 calls.
No more naps for a thread that has finished a job: [that froze runs](logging-poller-freezes.md).

**Test.** `a_daemons_jobs_are_put_to_a_trial` and `nobody_is_blamed_for_what_naps_have_made_late` in `polling.rs`.

**Cost.** A wait of over 64 s takes ten times as many rounds, for its next five minutes. A run that fails after such naps is simulated twice, with up to 65,536 more rounds for each host that polls.
A failure that needs a rare timing may be missing from the control, and is then undecided too.
