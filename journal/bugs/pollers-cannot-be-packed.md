# Open: a world of pollers that fits only packed has no result

**How it shows.** Each of 300 hosts has a daemon that polls. Packed, the run takes under 150 MiB. Its [control](slowed-job-passes.md) takes 305 MiB, so with a `memory_budget` between the two it ends with exit status 4.

**Cause.** A metered host is counted, and a pack can't count. [Hosts that don't nap](poller-unpacks-world.md) stay packed.

**Not chosen.** Giving the run's own verdict when the control doesn't fit. The machine [would then decide the answer](stalled-control-two-digests.md), and naps could hide a failure again.

**Not yet tried.** Counting in a pack, which needs a code cache with counted translations beside the pack's own.

**Script.** `tests/known_bugs/hangs/pollers-cannot-be-packed`.
