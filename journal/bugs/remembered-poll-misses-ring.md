# A remembered poll missed a change to an io_uring

**How it showed.** A thread that moved a ring's completion head back between two polls was told "nothing" until the next horizon, so its output differed in lockstep.

**Cause.** A poll is repeated from memory if all that it read of its caller is unchanged. A ring's indices are read through the memory file instead, and the program changes them with no call.

**Fix.** An attempt that has asked a ring for its readiness is not remembered. No other file's readiness depends on memory that a guest can write.

**Test.** `spinners_*` in `tests/tests/ourselves.rs`.

**Cost.** A busy poll of a ring's descriptor goes to its handler each time.

**Found by:** an independent test of the engine.
