# A run that fitted only when packed could not be looked into

**How it showed.** With 250 process ids, 401 hosts ran and replayed. But `replay --host`, `debug`, `shell`, `trace syscalls --replay`, `trace follow` and `coverage` ended with 4, and advised `--pack`.

**Cause.** Each called the engine by itself, with no packs. Three more things were in the way. A host that knows it won't be counted was never packed. A kind with under 64 hosts for each worker was left unpacked even if the run then didn't fit, which also stopped a plain `run` on many processors. And a shell can't start in a pack.

**Fix.** They go through `runner/src/repeat.rs`, or the simulator, and [pack if ids are short](../ladder-of-plans.md). A placement that lacks ids is made again with every packable host packed. The shell's host keeps a real process.

**Test.** `every_command_that_looks_into_a_run_fits_where_the_run_does` in `ladder.rs`.

**Cost.** None where ids suffice. A packed capture is confirmed, like any packed run. A shell's copy is not, but its past is compared with the trace. If another host can't stay packed once the user's command has begun, the shell ends with 4, and says why.

**Found by:** an independent test of sizes.
