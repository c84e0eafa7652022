# Open: a daemon's job that works for longer than `cpu_budget` is taken for a wait

**How it shows.** A daemon computes for more than `cpu_budget`, two minutes by default, and makes no call meanwhile but polls that find nothing. [Its control](slowed-job-passes.md) then naps too. The run may pass before the job
is done, or blame it for being late. The summary and the manifest's `caveats` name the process. A higher `cpu_budget` or `execution: counted` settles it.

**What was tried.** A control with no bound. It is exact, but takes half a second for each simulated second of each relay that computes: about 40 s on a busy machine for the minute of [the relay that froze all hosts](busy-poller-freezes.md),
which must end within 40 s at a `cpu_budget` of 4 s, and half an hour for an hour. That is the freeze that naps are there to prevent.

Calling a pass undecided if a loop has outlasted its control. That was built, and the script then exits with 0. But the same relay's minute is undecided too, and so would any such relay's third minute be at the default budget,
which the relay [that logs now and then](logging-poller-freezes.md) has. Ending those runs with exit status 4 would cost them the same verdict. So a false pass is avoidable only by giving ordinary relays no pass.

Sparing the relays whose memory comes back to an earlier state wouldn't spare that one. Python 3.11 numbers every store to a global variable, so its memory counts the rounds though its program doesn't.

**Why no fix is possible.** Let the control do work W. Take the script's program with a count that needs more than W, and again with 2⁶³, which is a relay that counts its rounds for ever. Within W the two make the same calls, and have the same
registers and writable memory in every round. So no evidence from those can tell them apart, and the relay must pass where the job must not. Reading the code would find this constant, but not one that is computed.

**Script.** `tests/known_bugs/verdicts/job-outlasts-budget`.

**Found by:** not recorded.
