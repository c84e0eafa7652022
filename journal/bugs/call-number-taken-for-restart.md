# A trapped syscall with the number -514 became another

**How it showed.** `syscall(-514)` stopped the run as that call, but with `--no-fast-path` as call -4, so one seed had two digests. So did -516.

**Cause.** A trapped call leaves its number where its result would be. As it delivers `SIGSYS`, Linux takes that for the code of an interrupted call, and puts `EINTR` there, or for -512 and -513 moves back to the instruction.

**Fix.** For a negative number the shim takes both the number and the address from the signal's information.

**Test.** `a_trapped_call_keeps_a_number_that_looks_like_a_restart` in `processor.rs`.

**Cost.** None.

**Found by:** not recorded.
