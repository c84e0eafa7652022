# A process that was killed for memory ran on until its next call

**How it showed.** It could still change shared memory. Each further page had all its pages counted again, so 100 MiB under a limit of 64 took 40 s on a busy machine.

**Found by** an independent test of containers.

**Cause.** The way back from an admitted store didn't ask whether the process was still alive.

**Fix.** It asks.

**Test.** `a_process_that_is_killed_stores_no_more` in `tests/tests/container_memory.rs`.
