# A machine's stall of 400 ms had a run begin again

**How it showed.** With [short stalls excused](stall-restarts-run.md), one of 400 ms still had the whole run begin again, with a host metered that had computed nothing.

**Cause.** The suspicion did go by the guest's own CPU clock. But a virtual machine that stalls, and isn't told of it, adds the time to that clock. It then looks like [work beside a neighbour that takes every tick](periodic-neighbour.md).

**Fix.** The two differ in the process's context switches. A process that works through a tick is charged for it, so it must leave its core once for each tick that it misses. A look that finds 12 missed ticks or more now believes no more than
one for each stay on the core since the last look (`shim/src/missed_ticks.rs`).

**What remains.** A process that has switched a hundred times since its last look, which is at most 12 ms of turns before, gains nothing.
The bound would be wrong if the engine were stopped, so that it gave no beats, while a hypervisor took the processor between every two ticks for longer than a tick, and reported that as stolen time.

**Not built.** To check the host alone takes all its packets, 8.6 GB for the Tor network. A worker can see that its beat is late, but not whether it was stopped or the machine was.

**Test.** `a_stall_of_the_machine_is_not_taken_for_work` in `automatic.rs`, where a tracer adds a second to the guest's exact clock. No real stall was provoked. The tests that name the neighbour hold the other side.

**Cost.** One more real call at each look, which is every 4 ms of a process's CPU time and every 12 ms of its turns.

**Found by** the author of the first fix.
