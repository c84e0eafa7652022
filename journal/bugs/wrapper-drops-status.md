# `server; cleanup` passed though the server had failed

**How it showed.** `sh -c 'echo up; exit 3'; echo cleaned` passed, and so did `client | tee log` with a client that complained and failed.

**Cause.** Any status that a parent had collected passed, since a test or a retry makes the same calls.

**Fix.** Such a failure is in doubt if the process wrote to its service's output, its program never exits with 0 on that host, and it is not one of the system's tools (`contract/tries.rs`). [The design](../unjudged.md) has the options and the price.

**What is left.** A silent failure passes, as does one that speaks only into a pipe, such as `client 2>&1 | tee log`. So does one whose program has succeeded at another time, and all scripts that are given to one interpreter by name count as one program.

**Test.** `borrowed_excuses::a_program_that_fails_aloud_must_succeed_at_some_time`, and `planted.rs`.

**Cost.** One more pass over the records of a host on which a parent has collected a failure.

**Found by** an independent review of the known issues.
